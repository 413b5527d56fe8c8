package dev.tallowpay.store.history.index;

/**
 * A page from format 9. A group has up to 64 items in columns, and zeros follow the last.
 *
 * <pre>
 * group  = length:u16 partition:u16 count:u8 first-key:u64 [repeats:u64] gaps ranks [steps] [highs lows]
 * column = width:u8 base:varint (number - base, in so many bits)*
 * </pre>
 *
 * An item that has the key of the one before has a bit in {@code repeats}, and its rank's distance from that one's in {@code steps}.
 * Those two are left out unless the count has its highest bit set. Any other item has its key's distance in {@code gaps}, but for
 * the first, and its rank in {@code ranks}. The last two columns have the halves of the values, in an index that has any.
 */
final class PackedPage extends IndexPage {
    static final int MOST_ITEMS = Long.SIZE;
    static final int PARTITION_AT = 2;
    static final int COUNT_AT = 4;
    static final int KEY_AT = 5;
    static final int HEAD_BYTES = KEY_AT + Long.BYTES;
    static final int HAS_REPEATS = 0x80;

    /** One word holds a number of so many bits, wherever in a byte it begins. Any wider one takes a whole word. */
    static final int MOST_PACKED_BITS = Long.SIZE - Byte.SIZE;

    private final long[] firsts = new long[MOST_ITEMS + 1];
    private final long[] seconds = new long[MOST_ITEMS + 1];

    @Override
    void skipTowards(int partition, long key) {
        for (int length = lengthAt(at); length > 0; length = lengthAt(at)) {
            int following = at + length;
            boolean isBefore = partitionAt(at) < partition
                    || (lengthAt(following) > 0
                            && partitionAt(following) == partition
                            && Long.compareUnsigned((long) WORD.get(bytes, following + KEY_AT), key) < 0);
            if (!isBefore) {
                return;
            }
            at = following;
        }
    }

    @Override
    boolean next(ItemBatch group) {
        if (lengthAt(at) == 0) {
            return false;
        }
        int count = bytes[at + COUNT_AT] & (HAS_REPEATS - 1);
        boolean hasRepeats = (bytes[at + COUNT_AT] & HAS_REPEATS) != 0;
        group.begin(partitionAt(at));
        group.reserve(count);
        group.count = count;
        long[] keys = group.keys;
        keys[0] = (long) WORD.get(bytes, at + KEY_AT);
        at += HEAD_BYTES;
        if (hasRepeats) {
            readWithRepeats(group);
        } else {
            read(keys, 1, count);
            for (int i = 1; i < count; i++) {
                keys[i] += keys[i - 1];
            }
            read(group.ranks, 0, count);
        }
        if (group.hasValues()) {
            read(firsts, 0, count);
            read(seconds, 0, count);
            for (int i = 0; i < count; i++) {
                group.values[i] = firsts[i] << Integer.SIZE | seconds[i];
            }
        }
        return true;
    }

    private void readWithRepeats(ItemBatch group) {
        long repeats = (long) WORD.get(bytes, at);
        at += Long.BYTES;
        int fresh = group.count - Long.bitCount(repeats);
        long[] keys = group.keys;
        read(firsts, 1, fresh);
        for (int i = 1, gap = 1; i < group.count; i++) {
            long ifFresh = (repeats >>> i & 1) - 1;
            keys[i] = keys[i - 1] + (firsts[gap] & ifFresh);
            gap -= (int) ifFresh;
        }
        read(firsts, 0, fresh);
        read(seconds, 0, group.count - fresh);
        long rank = 0;
        for (int i = 0, freshSoFar = 0; i < group.count; i++) {
            long ifFresh = (repeats >>> i & 1) - 1;
            rank = (firsts[freshSoFar] & ifFresh) | ((rank + seconds[i - freshSoFar]) & ~ifFresh);
            group.ranks[i] = rank;
            freshSoFar -= (int) ifFresh;
        }
    }

    /** An empty column takes no bytes. */
    private void read(long[] column, int from, int until) {
        if (from == until) {
            return;
        }
        byte[] page = bytes;
        int width = page[at++];
        long base = 0;
        int shift = 0;
        do {
            base |= (page[at] & 0x7FL) << shift;
            shift += 7;
        } while (page[at++] < 0);
        long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
        int bit = at * Byte.SIZE;
        for (int i = from; i < until; i++, bit += width) {
            column[i] = base + ((long) WORD.get(page, bit >>> 3) >>> (bit & 7) & mask);
        }
        at = Math.ceilDiv(bit, Byte.SIZE);
    }

    private int lengthAt(int group) {
        return (short) SHORT.get(bytes, group);
    }

    private int partitionAt(int group) {
        return (short) SHORT.get(bytes, group + PARTITION_AT);
    }
}
