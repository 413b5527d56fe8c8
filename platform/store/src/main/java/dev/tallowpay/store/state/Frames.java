package dev.tallowpay.store.state;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** How the journal delimits and checks its records: the length, the record, and a checksum of both and their place. */
final class Frames {
    /** Nearly every frame is shorter. */
    static final int FIRST_READ_BYTES = 256;

    private static final int LONGEST_RECORD = 8 << 20;

    /** Gives so many of the journal's bytes, with zeros for those that it does not have. */
    interface Bytes {
        byte[] at(long position, int count) throws IOException;
    }

    private Frames() {}

    static Fact read(long position, Bytes journal, JournalFiles files) throws IOException {
        return Fact.unpack(recordOf(frameAt(position, journal, files::pathAt)), position);
    }

    static byte[] frameAt(long position, Bytes journal, LongFunction<Path> files) throws IOException {
        byte[] bytes = journal.at(position, FIRST_READ_BYTES);
        int size = sizeOf(bytes);
        bytes = size > bytes.length ? journal.at(position, size) : bytes;
        if (!isIntact(bytes, size, position)) {
            throw new DamageException(files.apply(position), "fails its checksum at position " + position);
        }
        return bytes;
    }

    /** The frame at an offset among other bytes; null if it is cut short or damaged. */
    static byte @Nullable [] intactAt(byte[] bytes, int offset, long position) {
        int size = offset < bytes.length ? sizeOf(Arrays.copyOfRange(bytes, offset, offset + 2 * Long.BYTES)) : -1;
        if (size <= Integer.BYTES + 1 || size > bytes.length - offset) {
            return null;
        }
        byte[] frame = Arrays.copyOfRange(bytes, offset, offset + size);
        return isIntact(frame, size, position) ? frame : null;
    }

    static void pack(Packer out, Packer record, long position) {
        out.counted(record);
        out.fixed(checksum(out.array(), out.size(), position), Integer.BYTES);
    }

    /** Of the frame that these bytes begin; -1 if none can be so long. */
    static int sizeOf(byte[] start) {
        Unpacker in = new Unpacker(start);
        long length = in.unsigned();
        return length < 0 || length > LONGEST_RECORD ? -1 : in.position() + (int) length + Integer.BYTES;
    }

    static boolean isIntact(byte[] frame, int size, long position) {
        int end = size - Integer.BYTES;
        return size > 0 && ByteBuffer.wrap(frame).getInt(end) == checksum(frame, end, position);
    }

    static Unpacker recordOf(byte[] frame) {
        Unpacker in = new Unpacker(frame);
        long _ = in.unsigned();
        return in;
    }

    /** Requires whole frames in exactly so many bytes. The file may be growing beyond them. */
    static void verify(Path file, long firstPosition, long bytes) throws IOException {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file), 1 << 16)) {
            byte[] frame = new byte[FIRST_READ_BYTES];
            for (long offset = 0; offset < bytes; ) {
                int read = read(file, in, frame, 0, Integer.BYTES);
                int size = sizeOf(frame);
                frame = size > frame.length ? Arrays.copyOf(frame, size) : frame;
                read += read(file, in, frame, read, Math.max(0, size - read));
                if (read < size || size > bytes - offset || !isIntact(frame, size, firstPosition + offset)) {
                    throw new DamageException(file, "fails its checksum, or ends, at byte " + offset);
                }
                offset += size;
            }
        }
    }

    private static int read(Path file, InputStream in, byte[] into, int from, int count) throws DamageException {
        try {
            return in.readNBytes(into, from, count);
        } catch (IOException e) {
            throw new DamageException(file, e);
        }
    }

    private static int checksum(byte[] bytes, int length, long position) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return StoredFile.checksum(checksum, position);
    }
}
