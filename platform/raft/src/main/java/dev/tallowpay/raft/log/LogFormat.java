package dev.tallowpay.raft.log;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.Ballot;
import dev.tallowpay.raft.Position;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The bytes of a segment file, all big-endian.
 *
 * <pre>
 * segment = frame*
 * frame   = magic:u32 records:u24 version:u8 length:u32 crc:u32 record*
 * record  = length:u32 crc:u32 type:u8 a:i64 b:i64 payload
 * </pre>
 *
 * A frame is what one sync wrote, and the next is written only when that sync has succeeded. Its CRC covers
 * its header and its place (segment number and offset), so bytes inside a payload do not pass for a frame. A
 * record's CRC covers what follows it. In version 2, {@code records} is a sum of the records' CRCs, so those that a file
 * had before do not pass for the rest of a torn frame. In version 1 it is 0.
 */
final class LogFormat {
    static final int PLAIN_VERSION = 1;
    static final int BOUND_VERSION = 2;
    static final int FRAME_HEADER_BYTES = 16;
    static final int RECORD_HEADER_BYTES = 25;

    private static final int MAGIC = 0x54504c47; // "TPLG"
    private static final int RECORD_PREFIX_BYTES = 8;
    private static final int VERSION_BITS = 0xFF;
    private static final int ODD = 0x9E3779B1;

    /** What a record's two numbers mean. The order is part of the format. */
    enum RecordType {
        /** Index and term. */
        ENTRY,
        /** Term and vote. It has a payload only during a rebuild. */
        BALLOT,
        /** Index and term, as in {@code Storage.endAt}. */
        END_AT
    }

    /** A record as read, with a view of its payload. */
    record Stored(RecordType type, long a, long b, ByteBuffer payload) {
        int bytes() {
            return RECORD_HEADER_BYTES + payload.limit();
        }

        Position position() {
            return new Position(a, b);
        }

        Ballot ballot() {
            return new Ballot(a, (int) b, payload.hasRemaining());
        }
    }

    private LogFormat() {}

    static ByteString payloadOf(Ballot ballot) {
        return ballot.rebuilding() ? ByteString.copyFrom(new byte[] {1}) : ByteString.EMPTY;
    }

    static void putRecord(ByteBuffer out, RecordType type, long a, long b, ByteString payload) {
        int start = out.position();
        int length = RECORD_HEADER_BYTES - RECORD_PREFIX_BYTES + payload.size();
        out.putInt(length).putInt(0).put((byte) type.ordinal()).putLong(a).putLong(b);
        payload.copyTo(out);
        out.putInt(start + 4, crc(out.slice(start + RECORD_PREFIX_BYTES, length)));
    }

    /** Whether a whole record with the right checksum starts at the offset. */
    static boolean recordIntact(ByteBuffer in, int offset) {
        if (in.limit() - offset < RECORD_HEADER_BYTES) {
            return false;
        }
        int length = in.getInt(offset);
        return length >= RECORD_HEADER_BYTES - RECORD_PREFIX_BYTES
                && length <= in.limit() - offset - RECORD_PREFIX_BYTES
                && in.getInt(offset + 4) == crc(in.slice(offset + RECORD_PREFIX_BYTES, length));
    }

    static Stored record(ByteBuffer in, int offset) {
        int payloadBytes = in.getInt(offset) + RECORD_PREFIX_BYTES - RECORD_HEADER_BYTES;
        int body = offset + RECORD_PREFIX_BYTES;
        return new Stored(
                RecordType.values()[in.get(body)],
                in.getLong(body + 1),
                in.getLong(body + 9),
                in.slice(offset + RECORD_HEADER_BYTES, payloadBytes));
    }

    /** Fills in the header of a frame that occupies the buffer from 0 to its limit. */
    static void sealFrame(ByteBuffer frame, long segment, int offset, int version) {
        int length = frame.limit() - FRAME_HEADER_BYTES;
        frame.putInt(0, MAGIC).putInt(8, length);
        int word = version == BOUND_VERSION ? sumOfRecords(frame, 0) | version : version;
        frame.putInt(4, word).putInt(12, frameCrc(word, length, segment, offset));
    }

    /** Whether these are the records that the frame was written with, as far as its version tells. Each must be intact. */
    static boolean hasItsOwnRecords(ByteBuffer file, int offset) {
        return frameVersion(file, offset) != BOUND_VERSION
                || file.getInt(offset + 4) == (sumOfRecords(file, offset) | BOUND_VERSION);
    }

    private static int sumOfRecords(ByteBuffer file, int offset) {
        int sum = 0;
        int end = frameEnd(file, offset);
        for (int at = offset + FRAME_HEADER_BYTES; at < end; at += RECORD_PREFIX_BYTES + file.getInt(at)) {
            sum = (sum + file.getInt(at + 4)) * ODD;
        }
        return sum & ~VERSION_BITS;
    }

    static boolean frameStartsAt(ByteBuffer file, long segment, int offset) {
        return file.limit() - offset >= FRAME_HEADER_BYTES
                && file.getInt(offset) == MAGIC
                && file.getInt(offset + 12)
                        == frameCrc(file.getInt(offset + 4), file.getInt(offset + 8), segment, offset);
    }

    static int frameVersion(ByteBuffer file, int offset) {
        return file.getInt(offset + 4) & VERSION_BITS;
    }

    static int frameEnd(ByteBuffer file, int offset) {
        return offset + FRAME_HEADER_BYTES + file.getInt(offset + 8);
    }

    private static int frameCrc(int word, int length, long segment, int offset) {
        return crc(ByteBuffer.allocate(20)
                .putInt(word)
                .putInt(length)
                .putLong(segment)
                .putInt(offset)
                .flip());
    }

    private static int crc(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
