package dev.tallowpay.gateway.http2;

import static io.netty.handler.codec.http2.Http2Error.COMPRESSION_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.AsciiString;
import java.util.Arrays;

/** Decodes HPACK's Huffman code. The code is canonical, so the length of each symbol's code defines all of it. */
final class Huffman {
    private static final int END_OF_STRING = 256;
    private static final int SHORTEST_BITS = 5;
    private static final int LONGEST_BITS = 30;

    /** Codes up to this long, which cover the text of tokens and keys, take one look-up. */
    private static final int QUICK_BITS = 10;

    /** By symbol, from RFC 7541, appendix B. */
    private static final byte[] BITS = {
        13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28, 28, 28, 28, 28,
                28, 28, 28, 28,
        6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5, 5, 6, 6, 6, 6, 6, 6, 6, 7, 8, 15, 6, 12, 10,
        13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6,
        15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28,
        20, 22, 20, 20, 22, 22, 22, 23, 22, 23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23,
                22, 23, 23, 24,
        22, 21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22, 22,
                23, 22, 22, 23,
        26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19, 21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26,
                28, 27, 27, 27,
        20, 24, 20, 21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27,
                27, 27, 27, 26,
        30
    };

    /** Each symbol's code, padded with zeros to the longest length, in ascending order; and the symbols in that order. */
    private static final int[] CODES = new int[BITS.length];

    private static final int[] SYMBOLS = new int[BITS.length];

    /** By the next {@link #QUICK_BITS} of input: the symbol times 256 plus its code's length, or 0 if that is longer. */
    private static final char[] QUICK = new char[1 << QUICK_BITS];

    static {
        int code = 0;
        int rank = 0;
        for (int bits = SHORTEST_BITS; bits <= LONGEST_BITS; bits++) {
            for (int symbol = 0; symbol < BITS.length; symbol++) {
                if (BITS[symbol] == bits) {
                    int next = code + (1 << (LONGEST_BITS - bits));
                    if (bits <= QUICK_BITS) {
                        int shift = LONGEST_BITS - QUICK_BITS;
                        Arrays.fill(QUICK, code >> shift, next >> shift, (char) (symbol << 8 | bits));
                    }
                    CODES[rank] = code;
                    SYMBOLS[rank++] = symbol;
                    code = next;
                }
            }
        }
    }

    private Huffman() {}

    static AsciiString decode(byte[] coded, int start, int end) throws Http2Exception {
        byte[] text = new byte[(end - start) * Byte.SIZE / SHORTEST_BITS];
        int length = 0;
        int at = start;
        // The bits not yet decoded, from the top; zeros follow them.
        long window = 0;
        int windowBits = 0;
        while (true) {
            if (windowBits < LONGEST_BITS) {
                for (; windowBits <= Long.SIZE - Byte.SIZE && at < end; windowBits += Byte.SIZE) {
                    window |= (coded[at++] & 0xffL) << (Long.SIZE - Byte.SIZE - windowBits);
                }
            }
            int quick = QUICK[(int) (window >>> (Long.SIZE - QUICK_BITS))];
            int entry = quick != 0 ? quick : search((int) (window >>> (Long.SIZE - LONGEST_BITS)));
            int bits = entry & 0xff;
            if (bits > windowBits || entry >> 8 == END_OF_STRING) {
                break;
            }
            text[length++] = (byte) (entry >> 8);
            window <<= bits;
            windowBits -= bits;
        }
        if (windowBits >= Byte.SIZE || Long.bitCount(window) != windowBits) {
            throw connectionError(COMPRESSION_ERROR, "a Huffman string must end in up to seven ones");
        }
        return new AsciiString(text, 0, length, false);
    }

    private static int search(int nextBits) {
        int found = Arrays.binarySearch(CODES, nextBits);
        int symbol = SYMBOLS[found >= 0 ? found : -found - 2];
        return symbol << 8 | BITS[symbol];
    }
}
