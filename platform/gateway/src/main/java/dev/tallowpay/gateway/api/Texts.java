package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.http.Syntax;
import io.netty.util.AsciiString;

/** The plain kinds of text that headers and paths hold. */
final class Texts {
    private Texts() {}

    static boolean printable(AsciiString text, int maxLength) {
        return !text.isEmpty() && text.length() <= maxLength && Syntax.isPrintable(text);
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
            value = value > (Long.MAX_VALUE - digit) / 10 ? Long.MAX_VALUE : value * 10 + digit;
        }
        return text.isEmpty() ? -1 : value;
    }
}
