package dev.tallowpay.store.state;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
        return Fact.unpack(recordOf(frameAt(position, journal, files)), position);
    }

    static byte[] frameAt(long position, Bytes journal, JournalFiles files) throws IOException {
        byte[] bytes = journal.at(position, FIRST_READ_BYTES);
        int size = sizeOf(bytes);
        bytes = size > bytes.length ? journal.at(position, size) : bytes;
        if (!isIntact(bytes, size, position)) {
            throw new DamageException(files.pathAt(position), "fails its checksum at position " + position);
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

    /** The last frame may be cut short, as the file may be growing. Opening a journal checks the files' lengths. */
    static void verify(Path file, long firstPosition) throws IOException {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file), 1 << 16)) {
            byte[] frame = new byte[FIRST_READ_BYTES];
            for (long position = firstPosition; in.readNBytes(frame, 0, Integer.BYTES) == Integer.BYTES; ) {
                int size = sizeOf(frame);
                frame = size > frame.length ? Arrays.copyOf(frame, size) : frame;
                int read = size > 0 ? Integer.BYTES + in.readNBytes(frame, Integer.BYTES, size - Integer.BYTES) : 0;
                if (read < size && !hidesAnother(frame, read, position)) {
                    return;
                }
                if (read < size || !isIntact(frame, size, position)) {
                    throw new DamageException(file, "fails its checksum at byte " + (position - firstPosition));
                }
                position += size;
            }
        }
    }

    /** Whether a frame that runs past the end of its file has a whole one inside, so that its length must be wrong. */
    private static boolean hidesAnother(byte[] cut, int length, long position) {
        for (int from = 1; from + Integer.BYTES < length; from++) {
            // The zeros end a length that would otherwise run on.
            int size = sizeOf(Arrays.copyOf(Arrays.copyOfRange(cut, from, from + Integer.BYTES), 2 * Integer.BYTES));
            if (size > 0
                    && size <= length - from
                    && isIntact(Arrays.copyOfRange(cut, from, from + size), size, position + from)) {
                return true;
            }
        }
        return false;
    }

    private static int checksum(byte[] bytes, int length, long position) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return StoredFile.checksum(checksum, position);
    }
}
