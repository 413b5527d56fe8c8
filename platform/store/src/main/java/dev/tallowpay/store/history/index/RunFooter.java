package dev.tallowpay.store.history.index;

import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.files.FinishedFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The end of a run's file, which has its pages, the first item of each, and up to format 8 a filter that only earlier releases
 * use. The checksum is of the last two.
 */
record RunFooter(int pages, long keys, long filterBytes, int checksum) {
    /** A partition, a key and a rank. */
    static final int FENCE_BYTES = Short.BYTES + 2 * Long.BYTES;

    private static final int BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

    static RunFooter read(FinishedFile file) throws IOException {
        long size = file.channel().size();
        ByteBuffer bytes = ByteBuffer.wrap(file.read(Math.max(0, size - BYTES), BYTES));
        RunFooter footer = new RunFooter(bytes.getInt(), bytes.getLong(), bytes.getLong(), bytes.getInt());
        if (footer.pages < 0
                || footer.keys < 0
                || footer.keys > size
                || footer.filterBytes < 0
                || footer.fileBytes() != size) {
            throw new BadFileException(file.path(), "has a bad footer");
        }
        return footer;
    }

    /** Otherwise it has {@link VarintPage}s. */
    boolean isPacked() {
        return filterBytes == 0;
    }

    long fileBytes() {
        return (long) pages * (IndexPage.BYTES + FENCE_BYTES) + filterBytes + BYTES;
    }

    byte[] toBytes() {
        return ByteBuffer.allocate(BYTES)
                .putInt(pages)
                .putLong(keys)
                .putLong(filterBytes)
                .putInt(checksum)
                .array();
    }
}
