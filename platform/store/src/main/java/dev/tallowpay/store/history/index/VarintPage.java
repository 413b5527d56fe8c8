package dev.tallowpay.store.history.index;

/**
 * A page up to format 8. A group is a partition, a count and its items. An item is varints: its key's distance from the one before,
 * and then its rank and value, which are distances too if the key is the same. The page ends with the offsets of some groups, last
 * first, and their number, which only earlier releases read.
 */
final class VarintPage extends IndexPage {
    static final int RESTARTS_AT = END - Short.BYTES;
    static final int GROUP_BYTES = 2 * Short.BYTES;

    /** In each byte of a varint, the bit that says that another follows. */
    static final long MORE = 0x8080808080808080L;

    static final int WORD_BITS = 7 * Long.BYTES;

    @Override
    boolean next(ItemBatch group) {
        int count = (short) SHORT.get(bytes, at + Short.BYTES);
        if (count == 0) {
            return false;
        }
        group.begin((short) SHORT.get(bytes, at));
        at += GROUP_BYTES;
        boolean hasValues = group.hasValues();
        long key = 0;
        long rank = 0;
        long value = 0;
        while (group.count < count) {
            long distance = getVarint();
            long ifSameKey = onesIfZero(distance);
            key += distance;
            rank = getVarint() + (rank & ifSameKey);
            if (hasValues) {
                value = getVarint() + (value & ifSameKey);
            }
            group.add(key, rank, value);
        }
        return true;
    }

    /** The ninth byte of a varint is its number's highest, with the bit that says that a tenth follows. */
    private long getVarint() {
        long word = (long) WORD.get(bytes, at);
        long ends = ~word & MORE;
        long ninth = bytes[at + Long.BYTES] & onesIfZero(ends);
        at += (Long.numberOfTrailingZeros(ends) >>> 3) + 1 + (int) (ninth >>> (Long.SIZE - 1));
        return Long.compress(word & (ends ^ (ends - 1)), ~MORE) | (ninth << WORD_BITS);
    }
}
