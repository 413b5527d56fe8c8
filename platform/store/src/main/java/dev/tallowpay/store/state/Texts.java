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
    private static final String[] PREFIXES = {"shopper:", "merchant:", "operator:"};

    private static final int UUID_CHARS = 36;
    private static final int LEAST_GROUPS = 4;
    private static final byte[] HEX_DIGITS = valuesOf("0123456789abcdef");
    private static final byte[] BASE64_DIGITS =
            valuesOf("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_");

    private Texts() {}

    static void packSubject(Packer out, String subject) {
        for (int i = 0; i < PREFIXES.length; i++) {
            if (subject.startsWith(PREFIXES[i])) {
                pack(out.unsigned((i << FORM_BITS) | PREFIXED), subject.substring(PREFIXES[i].length()));
                return;
            }
        }
        pack(out, subject);
    }

    /** The reader must know the same text. */
    static void pack(Packer out, String text, String known) {
        if (text.endsWith(known)) {
            pack(out.unsigned(BEFORE_KNOWN_TAG), text.substring(0, text.length() - known.length()));
        } else if (text.startsWith(known)) {
            pack(out.unsigned(AFTER_KNOWN_TAG), text.substring(known.length()));
        } else {
            pack(out, text);
        }
    }

    static void pack(Packer out, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        if (bytes.length == UUID_CHARS && packUuid(out, bytes)) {
            return;
        }
        int groups = 0;
        while (bytes.length >= 4 * LEAST_GROUPS && 4 * groups + 4 <= bytes.length && group(bytes, 4 * groups) >= 0) {
            groups++;
        }
        if (groups >= LEAST_GROUPS) {
            out.unsigned((groups << FORM_BITS) | BASE64);
            for (int i = 0; i < groups; i++) {
                out.fixed(group(bytes, 4 * i), 3);
            }
            bytes = Arrays.copyOfRange(bytes, 4 * groups, bytes.length);
        }
        out.unsigned((bytes.length << FORM_BITS) | UTF8).raw(bytes, bytes.length);
    }

    static String unpack(Unpacker in) {
        return unpack(in, "");
    }

    static String unpack(Unpacker in, String known) {
        int tag = (int) in.unsigned();
        int count = tag >>> FORM_BITS;
        return switch (tag & OTHER) {
            case UTF8 -> new String(in.raw(count), UTF_8);
            case BASE64 ->
                Base64.getUrlEncoder().encodeToString(in.raw(3 * count)).concat(unpack(in));
            case PREFIXED -> PREFIXES[count].concat(unpack(in));
            default ->
                switch (tag) {
                    case UUID_TAG -> new UUID(in.fixed(Long.BYTES), in.fixed(Long.BYTES)).toString();
                    case AFTER_KNOWN_TAG -> known.concat(unpack(in));
                    default -> unpack(in).concat(known);
                };
        };
    }

    /** Only the spelling that {@link UUID#toString} gives. */
    private static boolean packUuid(Packer out, byte[] text) {
        long first = hex(text, 0, 8);
        long second = hex(text, 9, 13);
        long third = hex(text, 14, 18);
        long fourth = hex(text, 19, 23);
        long fifth = hex(text, 24, UUID_CHARS);
        boolean dashed = text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-';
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
