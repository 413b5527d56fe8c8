package dev.tallowpay.rpc.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A stretch of an array that nobody changes. Spans are not compared: {@code equals} does not look at the bytes. */
public record Span(byte[] array, int offset, int length) {
    public static final Span EMPTY = of(new byte[0]);

    public static Span of(byte[] bytes) {
        return new Span(bytes, 0, bytes.length);
    }

    public static Span of(String text) {
        return of(text.getBytes(UTF_8));
    }

    public static Span join(Span... parts) {
        int length = 0;
        for (Span part : parts) {
            length += part.length;
        }
        byte[] joined = new byte[length];
        int at = 0;
        for (Span part : parts) {
            at = part.copyTo(joined, at);
        }
        return of(joined);
    }

    /** {@link #join} for two. */
    public Span plus(Span more) {
        byte[] joined = new byte[length + more.length];
        more.copyTo(joined, copyTo(joined, 0));
        return of(joined);
    }

    public String text() {
        return new String(array, offset, length, UTF_8);
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }

    /** Returns the index after the copy. */
    public int copyTo(byte[] target, int at) {
        System.arraycopy(array, offset, target, at, length);
        return at + length;
    }

    public boolean startsWith(Span prefix) {
        return length >= prefix.length
                && Arrays.equals(
                        array,
                        offset,
                        offset + prefix.length,
                        prefix.array,
                        prefix.offset,
                        prefix.offset + prefix.length);
    }

    public boolean hasBytesOf(Span other) {
        return length == other.length && startsWith(other);
    }

    /** The place of the first such byte, or -1. */
    public int indexOf(byte wanted) {
        for (int i = 0; i < length; i++) {
            if (array[offset + i] == wanted) {
                return i;
            }
        }
        return -1;
    }

    public Span first(int count) {
        return new Span(array, offset, count);
    }

    /** All but the first {@code count} bytes. */
    public Span skip(int count) {
        return new Span(array, offset + count, length - count);
    }
}
