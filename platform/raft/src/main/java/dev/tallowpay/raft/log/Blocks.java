package dev.tallowpay.raft.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;

/**
 * Reads files that may have a bad sector. Nothing is mapped, since a mapped block that the disk cannot read ends the
 * process.
 */
public final class Blocks {
    private static final int BLOCK_BYTES = 4096;

    /** A file channel's positional read. */
    public interface Source {
        int read(ByteBuffer into, long position) throws IOException;
    }

    private Blocks() {}

    /**
     * Fills the buffer, with zeros for each block that cannot be read, which checksums then show to be wrong.
     *
     * @return where in the buffer the last such block ends, or 0
     * @throws IOException if none of several blocks can be read, since it is then the disk that fails
     */
    public static int readOrZero(Source file, long position, ByteBuffer into) throws IOException {
        try {
            fill(file, position, into.slice());
            return 0;
        } catch (ClosedChannelException closed) {
            throw closed;
        } catch (IOException failure) {
            int unreadableThrough = 0;
            boolean anyRead = into.remaining() <= BLOCK_BYTES;
            for (int at = 0; at < into.remaining(); at += BLOCK_BYTES) {
                ByteBuffer block = into.slice(at, Math.min(BLOCK_BYTES, into.remaining() - at));
                try {
                    fill(file, position + at, block);
                    anyRead = true;
                } catch (IOException unreadable) {
                    block.clear().put(new byte[block.capacity()]);
                    unreadableThrough = at + block.capacity();
                }
            }
            if (!anyRead) {
                throw failure;
            }
            return unreadableThrough;
        }
    }

    /** As far as the file goes. */
    static void fill(Source file, long position, ByteBuffer into) throws IOException {
        int read = 0;
        while (into.hasRemaining() && read >= 0) {
            read = file.read(into, position + into.position());
        }
    }
}
