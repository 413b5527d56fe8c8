package dev.tallowpay.gateway.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads text eight bytes at a time. Nodes run without loop unrolling, so a loop over single bytes takes a nanosecond for each. */
public final class Words {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long TOP_BITS = EACH_BYTE << 7;

    private Words() {}

    public static long at(byte[] bytes, int index) {
        return (long) LONGS.get(bytes, index);
    }

    /** Whether any byte is no printable ASCII. Only such a byte sets a top bit when 32 is taken from it or 1 added. */
    public static boolean hasUnprintable(long word) {
        return ((word | (word - ' ' * EACH_BYTE) | (word + EACH_BYTE)) & TOP_BITS) != 0;
    }

    /** How many of its first bytes are ASCII that a JSON string holds as it is. A borrow disturbs only the later ones. */
    public static int plainInJson(long word) {
        long others = word | (word - ' ' * EACH_BYTE) | firstOf(word, '"') | firstOf(word, '\\');
        return Long.numberOfTrailingZeros(others & TOP_BITS) / Byte.SIZE;
    }

    public static boolean has(long word, char ascii) {
        return (firstOf(word, ascii) & TOP_BITS) != 0;
    }

    /** The lowest top bit that is set is that of the first such byte. */
    private static long firstOf(long word, char ascii) {
        long zeroWhereEqual = word ^ (ascii * EACH_BYTE);
        return (zeroWhereEqual - EACH_BYTE) & ~zeroWhereEqual;
    }

    /** The value of eight hexadecimal digits in lower case; negative if the word is anything else. */
    public static long hex(long word) {
        long digits = atLeast(word, '0') & ~atLeast(word, '9' + 1);
        long letters = atLeast(word, 'a') & ~atLeast(word, 'f' + 1);
        if (((digits | letters) & ~word) != TOP_BITS) {
            return -1;
        }
        long nibbles = Long.reverseBytes((word & (0x0f * EACH_BYTE)) + 9 * (letters >>> 7));
        long pairs = (nibbles | nibbles >>> 4) & 0x00ff00ff00ff00ffL;
        long fours = (pairs | pairs >>> 8) & 0x0000ffff0000ffffL;
        return (fours | fours >>> 16) & 0xffffffffL;
    }

    /** The top bit of each byte whose other seven are so much or more. */
    private static long atLeast(long word, int least) {
        return ((word | TOP_BITS) - least * EACH_BYTE) & TOP_BITS;
    }
}
