package dev.tallowpay.raft.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * The two calls on which durability rests. The log writes each file from front to back, on one I/O thread, and
 * makes both calls through this interface, so that tests can fill, slow or cut the power of a disk.
 */
public interface Disk {
    Disk SYSTEM = new Disk() {};

    /** Writes all of {@code bytes} at {@code position}. */
    default void write(Path file, FileChannel channel, ByteBuffer bytes, long position) throws IOException {
        long next = position;
        while (bytes.hasRemaining()) {
            next += channel.write(bytes, next);
        }
    }

    /** Returns once the first {@code length} bytes of the file would survive a loss of power. */
    default void sync(Path file, FileChannel channel, long length) throws IOException {
        channel.force(false);
    }
}
