package dev.tallowpay.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;

/**
 * Packs the texts that a payment is mostly made of. Any text comes back as it was, and the usual ones take about half the
 * room: UUIDs, base64, subjects, and texts that begin or end with another that the record holds.
 *
 * <p>Each piece begins with a tag: its form in the lowest two bits, and a count or a choice above them.
 */
final class Texts {
    private static final int FORM_BITS = 2;
    private static final int UTF8 = 0;
    /** So many groups of four characters, and then the rest. */
    private static final int BASE64 = 1;
    /** One of the prefixes, and then the rest. */
    private static final int PREFIXED = 2;

    private static final int OTHER = 3;

    private static final int UUID_TAG = OTHER;
    private static final int AFTER_KNOWN_TAG = (1 << FORM_BITS) | OTHER;
    private static final int BEFORE_KNOWN_TAG = (2 << FORM_BITS) | OTHER;

    /** Part of the format: add only at the end. */
    private static final byte[][] PREFIXES = {
        "shopper:".getBytes(UTF_8), "merchant:".getBytes(UTF_8), "operator:".getBytes(UTF_8)
    };

    private static final int UUID_CHARS = 36;
    private static final int LEAST_BASE64_CHARS = 16;
    private static final byte[] HEX_DIGITS = valuesOf("0123456789abcdef");
    private static final byte[] BASE64_DIGITS =
            valuesOf("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_");

    private Texts() {}

    static void packSubject(Packer out, byte[] subject) {
        for (int i = 0; i < PREFIXES.length; i++) {
            if (has(subject, 0, PREFIXES[i])) {
                pack(out.unsigned((i << FORM_BITS) | PREFIXED), subject, PREFIXES[i].length, subject.length);
                return;
            }
        }
        pack(out, subject);
    }

    /** The reader must know the same text. */
    static void pack(Packer out, byte[] text, byte[] known) {
        if (has(text, text.length - known.length, known)) {
            pack(out.unsigned(BEFORE_KNOWN_TAG), text, 0, text.length - known.length);
        } else if (has(text, 0, known)) {
            pack(out.unsigned(AFTER_KNOWN_TAG), text, known.length, text.length);
        } else {
            pack(out, text);
        }
    }

    static void pack(Packer out, byte[] text) {
        pack(out, text, 0, text.length);
    }

    static byte[] unpack(Unpacker in) {
        return unpack(in, Fields.NONE);
    }

    static byte[] unpack(Unpacker in, byte[] known) {
        int tag = (int) in.unsigned();
        int count = tag >>> FORM_BITS;
        return switch (tag & OTHER) {
            case UTF8 -> in.raw(count);
            case BASE64 -> join(Base64.getUrlEncoder().encode(in.raw(3 * count)), unpack(in));
            case PREFIXED -> join(PREFIXES[count], unpack(in));
            default ->
                switch (tag) {
                    case UUID_TAG ->
                        new UUID(in.fixed(Long.BYTES), in.fixed(Long.BYTES))
                                .toString()
                                .getBytes(UTF_8);
                    case AFTER_KNOWN_TAG -> join(known, unpack(in));
                    default -> join(unpack(in), known);
                };
        };
    }

    private static void pack(Packer out, byte[] text, int from, int until) {
        if (until - from == UUID_CHARS && packUuid(out, text, from)) {
            return;
        }
        int rest = from;
        while (until - from >= LEAST_BASE64_CHARS && rest + 4 <= until && group(text, rest) >= 0) {
            rest += 4;
        }
        if (rest - from >= LEAST_BASE64_CHARS) {
            out.unsigned((((rest - from) / 4) << FORM_BITS) | BASE64);
            for (int at = from; at < rest; at += 4) {
                out.fixed(group(text, at), 3);
            }
        } else {
            rest = from;
        }
        out.unsigned(((until - rest) << FORM_BITS) | UTF8).raw(text, rest, until);
    }

    private static boolean has(byte[] text, int at, byte[] part) {
        return at >= 0
                && at + part.length <= text.length
                && Arrays.equals(text, at, at + part.length, part, 0, part.length);
    }

    private static byte[] join(byte[] first, byte[] second) {
        byte[] both = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, both, first.length, second.length);
        return both;
    }

    /** Only the spelling that {@link UUID#toString} gives. */
    private static boolean packUuid(Packer out, byte[] text, int at) {
        long first = hex(text, at, at + 8);
        long second = hex(text, at + 9, at + 13);
        long third = hex(text, at + 14, at + 18);
        long fourth = hex(text, at + 19, at + 23);
        long fifth = hex(text, at + 24, at + UUID_CHARS);
        boolean dashed = text[at + 8] == '-' && text[at + 13] == '-' && text[at + 18] == '-' && text[at + 23] == '-';
        if (!dashed || (first | second | third | fourth | fifth) < 0) {
            return false;
        }
        out.unsigned(UUID_TAG)
                .fixed((first << 32) | (second << 16) | third, Long.BYTES)
                .fixed((fourth << 48) | fifth, Long.BYTES);
        return true;
    }

    /** Negative unless all are digits. */
    private static long hex(byte[] text, int from, int until) {
        long number = 0;
        for (int i = from; i < until; i++) {
            number = (number << 4) | HEX_DIGITS[text[i] & 0xFF];
        }
        return number;
    }

    /** Negative unless all four are digits. */
    private static int group(byte[] text, int at) {
        return (BASE64_DIGITS[text[at] & 0xFF] << 18)
                | (BASE64_DIGITS[text[at + 1] & 0xFF] << 12)
                | (BASE64_DIGITS[text[at + 2] & 0xFF] << 6)
                | BASE64_DIGITS[text[at + 3] & 0xFF];
    }

    private static byte[] valuesOf(String digits) {
        byte[] values = new byte[256];
        for (int character = 0; character < values.length; character++) {
            values[character] = (byte) digits.indexOf(character);
        }
        return values;
    }
}
