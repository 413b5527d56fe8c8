package dev.tallowpay.store.history.files;

import dev.tallowpay.files.Sha256;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A file that never changes. Any thread may read it, but one that is interrupted closes it for all. */
public record FinishedFile(Path path, FileChannel channel) implements AutoCloseable {
    /** The JDK keeps a buffer of the size of a thread's largest read. */
    private static final int STEP_BYTES = 1 << 20;

    public static FinishedFile open(Path path) throws IOException {
        try {
            return new FinishedFile(path, FileChannel.open(path));
        } catch (NoSuchFileException e) {
            throw new BadFileException(path, "is missing");
        }
    }

    /** Of a file whose name begins with its SHA-256. */
    public static byte[] readChecked(Path path) throws IOException {
        try (FinishedFile file = open(path)) {
            byte[] bytes = file.read(0, Math.toIntExact(file.channel.size()));
            requireNamed(path, Sha256.of(bytes));
            return bytes;
        }
    }

    /** The same check, in little memory. */
    public static void check(Path path) throws IOException {
        try (InputStream bytes = streamChecked(path)) {
            for (byte[] step = new byte[STEP_BYTES]; bytes.read(step) >= 0; ) {}
        }
    }

    /** The same check, which fails in place of the stream's end. */
    public static InputStream streamChecked(Path path) throws IOException {
        FinishedFile file = open(path);
        return new InputStream() {
            private final MessageDigest digest = Sha256.digest();
            private long at;
            private @Nullable String sha256;

            @Override
            public int read(byte[] target, int offset, int most) throws IOException {
                int read = file.readSome(ByteBuffer.wrap(target, offset, Math.min(STEP_BYTES, most)), at);
                if (read < 0) {
                    sha256 = sha256 == null ? HexFormat.of().formatHex(digest.digest()) : sha256;
                    requireNamed(path, sha256);
                } else {
                    digest.update(target, offset, read);
                    at += read;
                }
                return read;
            }

            @Override
            public int read() throws IOException {
                byte[] one = new byte[1];
                return read(one) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
            }

            @Override
            public void close() {
                file.close();
            }
        };
    }

    public byte[] read(long offset, int count) throws IOException {
        byte[] bytes = new byte[count];
        read(offset, bytes, 0, count);
        return bytes;
    }

    public void read(long offset, byte[] bytes, int from, int count) throws IOException {
        for (int at = 0; at < count; ) {
            int read = readSome(ByteBuffer.wrap(bytes, from + at, Math.min(STEP_BYTES, count - at)), offset + at);
            if (read < 0) {
                throw new BadFileException(path, "is too short");
            }
            at += read;
        }
    }

    private int readSome(ByteBuffer target, long offset) throws IOException {
        try {
            return channel.read(target, offset);
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException e) {
            throw new BadFileException(path, e);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void requireNamed(Path path, String sha256) throws BadFileException {
        if (!path.toFile().getName().startsWith(sha256)) {
            throw new BadFileException(path, "fails its checksum");
        }
    }
}
