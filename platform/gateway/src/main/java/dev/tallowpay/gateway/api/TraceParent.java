package dev.tallowpay.gateway.api;

import dev.tallowpay.rpc.Trace;
import io.netty.util.AsciiString;
import java.util.stream.IntStream;

/** Reads the W3C header: a version, a trace's id, a parent's id and flags, in lower-case hexadecimal with dashes between. */
final class TraceParent {
    private static final int CHARS = 55;
    private static final int SAMPLED = 1;

    private static final long[] DIGITS = IntStream.range(0, 256)
            .mapToLong(c -> "0123456789abcdef".indexOf(c))
            .toArray();

    private TraceParent() {}

    /** {@link Trace#NONE} if the header is malformed. */
    static Trace read(AsciiString header) {
        byte[] text = header.array();
        int at = header.arrayOffset();
        if (header.length() < CHARS || text[at + 2] != '-' || text[at + 35] != '-' || text[at + 52] != '-') {
            return Trace.NONE;
        }
        // Each part is short enough that a wrong digit, and only that, makes it negative.
        long version = hex(text, at, 2);
        long first = hex(text, at + 3, 8);
        long second = hex(text, at + 11, 8);
        long third = hex(text, at + 19, 8);
        long fourth = hex(text, at + 27, 8);
        long parentHigh = hex(text, at + 36, 8);
        long parentLow = hex(text, at + 44, 8);
        long flags = hex(text, at + 53, 2);
        long parent = (flags & SAMPLED) != 0 ? (parentHigh << Integer.SIZE) | parentLow : Trace.NOT_SAMPLED;
        // Later versions may add fields; version ff is reserved.
        boolean ends = header.length() == CHARS || (version > 0 && text[at + CHARS] == '-');
        return (version | first | second | third | fourth | parentHigh | parentLow | flags) >= 0
                        && (parentHigh | parentLow) != 0
                        && version != 0xff
                        && ends
                ? new Trace((first << Integer.SIZE) | second, (third << Integer.SIZE) | fourth, parent)
                : Trace.NONE;
    }

    private static long hex(byte[] text, int start, int digits) {
        long value = 0;
        for (int i = start; i < start + digits; i++) {
            value = (value << 4) | DIGITS[text[i] & 0xff];
        }
        return value;
    }
}
