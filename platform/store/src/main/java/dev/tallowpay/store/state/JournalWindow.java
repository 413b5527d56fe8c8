package dev.tallowpay.store.state;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A stretch of the flushed journal, read at once. Any one thread may use it. */
final class JournalWindow {
    private final JournalFiles files;
    private final ByteBuffer bytes;
    private long start;

    /** @param longestBytes from the first position of a read to its last */
    JournalWindow(JournalFiles files, int longestBytes) {
        this.files = files;
        this.bytes = ByteBuffer.allocate(longestBytes + Frames.FIRST_READ_BYTES);
    }

    /** Takes in the facts from one position to another, as far as one file has them. */
    void read(long first, long last) throws IOException {
        start = first;
        files.read(first, bytes.clear().limit((int) (last - first) + Frames.FIRST_READ_BYTES));
    }

    /** The position must not be before the window. */
    Fact factAt(long position) throws IOException {
        return Frames.read(position, this::bytesAt, files);
    }

    private byte[] bytesAt(long position, int count) throws IOException {
        byte[] copy = new byte[count];
        if (position - start + count <= bytes.limit()) {
            bytes.get((int) (position - start), copy);
        } else {
            files.read(position, ByteBuffer.wrap(copy));
        }
        return copy;
    }
}
