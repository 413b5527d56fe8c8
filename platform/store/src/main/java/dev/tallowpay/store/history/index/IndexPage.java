package dev.tallowpay.store.history.index;

import dev.tallowpay.store.history.files.BadFileException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Reads one page after another. A page has groups of items, each of one partition, and ends with a CRC-32C. */
abstract sealed class IndexPage permits PackedPage, VarintPage {
    static final int BYTES = 4096;

    static final int END = BYTES - Integer.BYTES;
    static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);

    private static final byte[] ZEROS = new byte[BYTES];

    byte[] bytes = {};
    int at;

    static int checksum(byte[] pages, int start, int number) {
        CRC32C checksum = new CRC32C();
        checksum.update(pages, start, END);
        return (int) checksum.getValue() + number;
    }

    /** The nodes compile without vector loops, where filling goes a byte at a time. */
    static void clear(byte[] page, int from) {
        System.arraycopy(ZEROS, 0, page, from, BYTES - from);
    }

    /** In place of a branch that the processor could not guess. */
    static long onesIfZero(long number) {
        return ~(number | -number) >> (Long.SIZE - 1);
    }

    final void open(byte[] stored, int offset, int number, Path file) throws BadFileException {
        if (ByteBuffer.wrap(stored).getInt(offset + END) != checksum(stored, offset, number)) {
            throw new BadFileException(file, "has a bad page at " + (long) number * BYTES);
        }
        bytes = stored;
        at = offset;
    }

    /** It may pass over groups whose items all come before this key. */
    void skipTowards(int partition, long key) {}

    /** Puts the next group in the batch. False at the page's end. */
    abstract boolean next(ItemBatch group);
}
