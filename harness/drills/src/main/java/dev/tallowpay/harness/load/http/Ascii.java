package dev.tallowpay.harness.load.http;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Text that is built in place and used again, so that wording a request allocates nothing. */
public final class Ascii {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final byte[] BASE64 =
            "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_".getBytes(StandardCharsets.US_ASCII);

    private byte[] bytes = new byte[1024];
    private int length;

    /** Valid up to {@link #length}, and until more is added. */
    public byte[] array() {
        return bytes;
    }

    public int length() {
        return length;
    }

    public Ascii clear() {
        length = 0;
        return this;
    }

    public Ascii add(int octet) {
        int at = extend(1);
        bytes[at] = (byte) octet;
        return this;
    }

    @SuppressWarnings("deprecation") // For dropping each char's high byte, which ASCII does not have.
    public Ascii add(String text) {
        int at = extend(text.length());
        text.getBytes(0, text.length(), bytes, at);
        return this;
    }

    public Ascii add(byte[] source, int from, int to) {
        int at = extend(to - from);
        System.arraycopy(source, from, bytes, at, to - from);
        return this;
    }

    public Ascii decimal(long value) {
        if (value < 0) {
            return add(Long.toString(value));
        }
        int digits = 1;
        for (long power = 10; digits < 19 && value >= power; power *= 10) {
            digits++;
        }
        int first = extend(digits);
        long rest = value;
        for (int at = first + digits - 1; at >= first; at--, rest /= 10) {
            bytes[at] = (byte) ('0' + rest % 10);
        }
        return this;
    }

    /** The value's last {@code digits} digits, of at most eight. They are worked out side by side, one in each byte. */
    public Ascii hex(long value, int digits) {
        long spread = value << (32 - 4 * digits) & 0xffffffffL;
        spread = (spread | spread << 16) & 0x0000ffff0000ffffL;
        spread = (spread | spread << 8) & 0x00ff00ff00ff00ffL;
        spread = (spread | spread << 4) & 0x0f0f0f0f0f0f0f0fL;
        long letters = (spread + 0x0606060606060606L) >>> 4 & 0x0101010101010101L;
        int at = extend(Long.BYTES);
        WORDS.set(bytes, at, spread + 0x3030303030303030L + letters * ('a' - '9' - 1));
        length = at + digits;
        return this;
    }

    /** All sixteen digits. */
    public Ascii hex(long value) {
        return hex(value >>> 32, 8).hex(value, 8);
    }

    /** In the alphabet for URLs, without padding. The JDK's encoder takes only whole arrays. */
    public Ascii base64(byte[] source, int count) {
        int at = extend(Math.ceilDiv(count, 3) * 4);
        length = at + Math.ceilDiv(4 * count, 3);
        for (int i = 0; i < count; i += 3, at += 4) {
            int bits = (source[i] & 0xff) << 16
                    | (i + 1 < count ? (source[i + 1] & 0xff) << 8 : 0)
                    | (i + 2 < count ? source[i + 2] & 0xff : 0);
            bytes[at] = BASE64[bits >>> 18];
            bytes[at + 1] = BASE64[bits >>> 12 & 63];
            bytes[at + 2] = BASE64[bits >>> 6 & 63];
            bytes[at + 3] = BASE64[bits & 63];
        }
        return this;
    }

    public String text(int from, int to) {
        return new String(bytes, from, to - from, StandardCharsets.ISO_8859_1);
    }

    @Override
    public String toString() {
        return text(0, length);
    }

    private int extend(int count) {
        int at = length;
        length += count;
        if (length > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * length);
        }
        return at;
    }
}
