package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tallowpay.gateway.http.Syntax;
import io.netty.util.AsciiString;

/** The plain kinds of text that headers and paths hold. */
final class Texts {
    private static final int DIGITS_THAT_FIT = 18;

    private Texts() {}

    static boolean printable(AsciiString text, int maxLength) {
        return !text.isEmpty() && text.length() <= maxLength && Syntax.isPrintable(text);
    }

    /** For text that is known to be ASCII. Encoding it as UTF-8 would look at every character once more. */
    static byte[] ascii(String text) {
        return text.getBytes(ISO_8859_1);
    }

    static String printableRule(int maxLength) {
        return "1 to " + maxLength + " printable ASCII characters";
    }

    /** The value of a run of decimal digits, stopping at the largest long; -1 for anything else. */
    static long wholeNumber(CharSequence text) {
        long value = 0;
        for (int i = 0; i < text.length(); i++) {
            int digit = text.charAt(i) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            boolean fits = i < DIGITS_THAT_FIT || value <= (Long.MAX_VALUE - digit) / 10;
            value = fits ? value * 10 + digit : Long.MAX_VALUE;
        }
        return text.isEmpty() ? -1 : value;
    }
}
