package dev.tallowpay.store.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/** A file of the archive, open for reading by any thread that is never interrupted. */
record StoredFile(Path path, FileChannel channel) implements AutoCloseable {
    static StoredFile open(Path path) throws IOException {
        return new StoredFile(path, FileChannel.open(path));
    }

    /** No two files have the same name, so one from another replica or another time is never taken for this one. */
    static String newName(String prefix, String suffix) {
        return prefix + "-"
                + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()) + suffix;
    }

    /** Covers where the bytes belong too. */
    static int checksum(CRC32C ofBytes, long place) {
        return (int) ofBytes.getValue() ^ Long.hashCode(place);
    }

    /** Fills the buffer as far as the file goes, and flips it. */
    ByteBuffer read(ByteBuffer into, long offset) throws IOException {
        int read = 0;
        try {
            while (into.hasRemaining() && read >= 0) {
                read = channel.read(into, offset + into.position());
            }
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException e) {
            throw new DamageException(path, e);
        }
        return into.flip();
    }

    /** With zeros beyond the file's end. */
    byte[] bytesAt(long offset, int count) throws IOException {
        return read(ByteBuffer.allocate(count), offset).array();
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
