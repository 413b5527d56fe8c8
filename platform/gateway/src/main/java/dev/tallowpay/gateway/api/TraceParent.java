package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.bytes.Words;
import dev.tallowpay.rpc.Trace;
import io.netty.util.AsciiString;

/** Reads the W3C header: a version, a trace's id, a parent's id and flags, in lower-case hexadecimal with dashes between. */
final class TraceParent {
    private static final int CHARS = 55;
    private static final int SAMPLED = 1;

    private static final long SIX_ZEROS = 0x303030303030L;

    private TraceParent() {}

    /** {@link Trace#NONE} if the header is malformed. */
    static Trace read(AsciiString header) {
        byte[] text = header.array();
        int at = header.arrayOffset();
        if (header.length() < CHARS || text[at + 2] != '-' || text[at + 35] != '-' || text[at + 52] != '-') {
            return Trace.NONE;
        }
        // Each part is short enough that a wrong digit, and only that, makes it negative.
        long version = pair(text, at);
        long first = Words.hex(Words.at(text, at + 3));
        long second = Words.hex(Words.at(text, at + 11));
        long third = Words.hex(Words.at(text, at + 19));
        long fourth = Words.hex(Words.at(text, at + 27));
        long parentHigh = Words.hex(Words.at(text, at + 36));
        long parentLow = Words.hex(Words.at(text, at + 44));
        long flags = pair(text, at + 53);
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

    private static long pair(byte[] text, int start) {
        return Words.hex(SIX_ZEROS | (text[start] & 0xffL) << 48 | (long) text[start + 1] << 56);
    }
}
