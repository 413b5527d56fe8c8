package dev.tallowpay.store.history.index;

import dev.tallowpay.store.history.files.BadFileException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Reads the items of one page after another. A page has groups, each a partition, a count and its items. It ends with its restart
 * points, which are the offsets of some groups, last first; their number; and a CRC-32C.
 * An item is varints: its key's distance from the one before, and then its rank and value, which are distances too if the
 * key is the same.
 */
final class IndexPage extends ItemCursor {
    static final int BYTES = 4096;

    static final int END = BYTES - Integer.BYTES;
    static final int RESTARTS_AT = END - Short.BYTES;
    static final int GROUP_BYTES = 2 * Short.BYTES;
    static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);

    /** In each byte of a varint, the bit that says that another follows. */
    static final long MORE = 0x8080808080808080L;

    static final int WORD_BITS = 7 * Long.BYTES;

    private byte[] bytes = {};
    private int start;
    private int at;
    private int inGroup;
    private boolean hasValues;

    static int checksum(byte[] pages, int start, int number) {
        CRC32C checksum = new CRC32C();
        checksum.update(pages, start, END);
        return (int) checksum.getValue() + number;
    }

    /** In place of a branch that the processor could not guess. */
    static long onesIfZero(long number) {
        return ~(number | -number) >> (Long.SIZE - 1);
    }

    IndexPage open(byte[] stored, int offset, int number, Path file) throws BadFileException {
        if (ByteBuffer.wrap(stored).getInt(offset + END) != checksum(stored, offset, number)) {
            throw new BadFileException(file, "has a bad page at " + (long) number * BYTES);
        }
        bytes = stored;
        start = offset;
        restartAt(0);
        return this;
    }

    /** Passes over most of the items before this one. Call it before the first {@link #next}. */
    void skipTowards(int wantedPartition, long wantedKey, long wantedRank) {
        int low = 0;
        for (int high = restarts(); low < high; ) {
            int middle = (low + high + 1) >>> 1;
            restartAt(middle);
            if (next() && compareTo(wantedPartition, wantedKey, wantedRank) < 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        restartAt(low);
    }

    @Override
    public boolean next() {
        if (inGroup == 0 && !enterGroup()) {
            return false;
        }
        inGroup--;
        long distance = getVarint();
        long ifSameKey = onesIfZero(distance);
        key += distance;
        rank = getVarint() + (rank & ifSameKey);
        if (hasValues) {
            value = getVarint() + (value & ifSameKey);
        }
        return true;
    }

    private int restarts() {
        return (short) SHORT.get(bytes, start + RESTARTS_AT);
    }

    /** Point 0 is the page's beginning. */
    private void restartAt(int point) {
        at = start + (point == 0 ? 0 : (short) SHORT.get(bytes, start + RESTARTS_AT - Short.BYTES * point));
        inGroup = 0;
    }

    /** False if it is the empty one that ends the page. */
    private boolean enterGroup() {
        standOn((short) SHORT.get(bytes, at), 0, 0, 0);
        hasValues = IndexKind.of(partition).hasValues();
        inGroup = (short) SHORT.get(bytes, at + Short.BYTES);
        at += GROUP_BYTES;
        return inGroup > 0;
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
