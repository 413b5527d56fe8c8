package dev.tallowpay.store.history.index;

import static dev.tallowpay.store.history.index.IndexPage.SHORT;
import static dev.tallowpay.store.history.index.IndexPage.WORD;
import static dev.tallowpay.store.history.index.VarintPage.GROUP_BYTES;
import static dev.tallowpay.store.history.index.VarintPage.MORE;
import static dev.tallowpay.store.history.index.VarintPage.RESTARTS_AT;
import static dev.tallowpay.store.history.index.VarintPage.WORD_BITS;

/** Writes one {@link VarintPage} after another. */
final class VarintPageWriter implements PageWriter {
    /** A search decodes half of this. A restart point costs about eight bytes. */
    private static final int RESTART_EVERY_BYTES = 256;

    private static final int LONGEST_ITEM_BYTES = 30;

    /** By a number's leading zeros, the bytes of its varint. */
    private static final byte[] LENGTHS = new byte[Long.SIZE + 1];

    /** The same for the bits of its first word that say that another byte follows. */
    private static final long[] FOLLOWED = new long[Long.SIZE + 1];

    static {
        for (int zeros = 0; zeros <= Long.SIZE; zeros++) {
            int further = Math.max(0, Long.SIZE - 1 - zeros) / 7;
            LENGTHS[zeros] = (byte) (further + 1);
            FOLLOWED[zeros] = further >= Long.BYTES ? MORE : MORE & ((1L << (Byte.SIZE * further)) - 1);
        }
    }

    private final byte[] bytes = new byte[IndexPage.BYTES];
    private int at;
    private int restarts;

    /** An item that begins here or later needs a restart point or another page. */
    private int groupLimit;

    private int partition;
    private int countAt;
    private int inGroup;
    private boolean hasValues;
    private long lastKey;
    private long lastRank;
    private long lastValue;

    @Override
    public int add(ItemBatch items, int from) {
        int next = from;
        for (; next < items.count; next++) {
            if (at >= groupLimit || items.partition != partition) {
                if (at >= fullAt()) {
                    break;
                }
                beginGroup(items.partition);
            }
            add(items.keys[next], items.ranks[next], items.values[next]);
        }
        return next;
    }

    @Override
    public byte[] finish() {
        endGroup();
        return bytes;
    }

    @Override
    public void clear() {
        IndexPage.clear(bytes, 0);
        at = 0;
        restarts = 0;
        groupLimit = 0;
    }

    private void beginGroup(int next) {
        endGroup();
        if (at >= nextRestartAt()) {
            SHORT.set(bytes, RESTARTS_AT, (short) ++restarts);
            SHORT.set(bytes, RESTARTS_AT - Short.BYTES * restarts, (short) at);
        }
        SHORT.set(bytes, at, (short) next);
        countAt = at + Short.BYTES;
        at += GROUP_BYTES;
        groupLimit = Math.min(fullAt(), nextRestartAt());
        partition = next;
        hasValues = IndexKind.of(next).hasValues();
        lastKey = 0;
        lastRank = 0;
        lastValue = 0;
    }

    private void add(long key, long rank, long value) {
        long distance = key - lastKey;
        long ifSameKey = IndexPage.onesIfZero(distance);
        int end = putVarint(putVarint(at, distance), rank - (lastRank & ifSameKey));
        at = hasValues ? putVarint(end, value - (lastValue & ifSameKey)) : end;
        inGroup++;
        lastKey = key;
        lastRank = rank;
        lastValue = value;
    }

    private void endGroup() {
        if (inGroup > 0) {
            SHORT.set(bytes, countAt, (short) inGroup);
            inGroup = 0;
        }
    }

    private int nextRestartAt() {
        return RESTART_EVERY_BYTES * (restarts + 1);
    }

    /** There is always room left for the empty group that ends the page. */
    private int fullAt() {
        return RESTARTS_AT - Short.BYTES * (restarts + 1) - LONGEST_ITEM_BYTES - 2 * GROUP_BYTES + 1;
    }

    /** Returns its end. It has no branch, since the processor cannot guess the lengths. The bytes past its end stay zero. */
    private int putVarint(int from, long number) {
        int zeros = Long.numberOfLeadingZeros(number);
        WORD.set(bytes, from, Long.expand(number, ~MORE) | FOLLOWED[zeros]);
        SHORT.set(bytes, from + Long.BYTES, (short)
                (((number >>> WORD_BITS) << Byte.SIZE) | (number >>> (Long.SIZE - 1))));
        return from + LENGTHS[zeros];
    }
}
