package dev.tallowpay.store.requests;

import static dev.tallowpay.rpc.wire.Puts.INT;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.CodedOutputStream;
import dev.tallowpay.rpc.wire.Span;
import java.util.Arrays;

/**
 * Writes many records as two columns: their text, which is compressed, and their noise, such as hashes, which would only
 * slow that down and spoil it. {@link ColumnReader} reads them. For one thread. See journal/dense-log.md.
 *
 * <pre>
 * columns = text_bytes:4 stored_bytes:4 text noise
 * </pre>
 *
 * Numbers are little-endian. The text is a frame of Zstandard, unless the two are equal.
 */
final class ColumnWriter {
    static final int HEAD_BYTES = 2 * Integer.BYTES;

    /**
     * A text that would shrink more is stored as it is. The bounds on jobs, on messages and on what a restore replays count the
     * log's bytes, so no caller may make those stand for any amount of work. An ordinary text shrinks to a third.
     */
    static final int MOST_EXPANSION = 8;

    /** A frame and its tables would take most of what less text saves. */
    private static final int LEAST_COMPRESSED_BYTES = 400;

    final Column text;
    final Column noise;

    /** @param expectedBytes of each column. They grow beyond that */
    ColumnWriter(int expectedBytes) {
        text = new Column(expectedBytes);
        noise = new Column(expectedBytes);
    }

    void clear() {
        text.at = 0;
        noise.at = 0;
    }

    /** Returns the columns, with room for so many bytes before and after them. */
    Span joined(int margin) {
        Span plain = text.written();
        Span rest = noise.written();
        int textAt = margin + HEAD_BYTES;
        int room = (int) Zstd.compressBound(plain.length());
        byte[] out = new byte[textAt + room + rest.length() + margin];
        int stored =
                plain.length() < LEAST_COMPRESSED_BYTES ? plain.length() : Compression.compress(plain, out, textAt);
        if (stored >= plain.length() || (long) stored * MOST_EXPANSION < plain.length()) {
            stored = plain.copyTo(out, textAt) - textAt;
        }
        INT.set(out, margin, plain.length());
        INT.set(out, margin + Integer.BYTES, stored);
        return new Span(out, 0, rest.copyTo(out, textAt + stored) + margin);
    }

    /** Its numbers are protobuf's varints. */
    static final class Column {
        private static final int LONGEST_NUMBER = 10;
        private static final int VARINT_BITS = 7;
        private static final int MORE = 1 << VARINT_BITS;

        private byte[] bytes;
        private int at;

        private Column(int expectedBytes) {
            bytes = new byte[expectedBytes];
        }

        void number(long value) {
            reserve(LONGEST_NUMBER);
            long rest = value;
            for (; (rest & -MORE) != 0; rest >>>= VARINT_BITS) {
                bytes[at++] = (byte) (rest | MORE);
            }
            bytes[at++] = (byte) rest;
        }

        void signed(long value) {
            number(CodedOutputStream.encodeZigZag64(value));
        }

        void fixed(int value) {
            reserve(Integer.BYTES);
            INT.set(bytes, at, value);
            at += Integer.BYTES;
        }

        void put(byte[] from, int offset, int length) {
            reserve(length);
            System.arraycopy(from, offset, bytes, at, length);
            at += length;
        }

        void put(Span span) {
            put(span.array(), span.offset(), span.length());
        }

        void withLength(Span span) {
            number(span.length());
            put(span);
        }

        private Span written() {
            return new Span(bytes, 0, at);
        }

        private void reserve(int count) {
            if (count > bytes.length - at) {
                bytes = Arrays.copyOf(bytes, 2 * (at + count));
            }
        }
    }
}
