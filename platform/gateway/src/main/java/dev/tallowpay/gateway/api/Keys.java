package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Limits;
import dev.tallowpay.gateway.http.Syntax;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * Reads idempotency keys. A header and a path must agree on what a spelling means, or a caller who closes the key that
 * it sent would hear that a paid key was never used.
 */
final class Keys {
    static final String RULE = Texts.printableRule(Limits.MAX_KEY_BYTES) + ", bare or as one string in double quotes";

    private Keys() {}

    /** The key, without the quotes and escapes of a structured field (RFC 9651); null if it breaks the rule. */
    static @Nullable String parse(AsciiString text) {
        return parse(text, "\\\"");
    }

    /** In a path a slash may be escaped too, since proxies decode {@code %2F} and refuse a {@code /../} that climbs too far. */
    static @Nullable String parseInPath(AsciiString text) {
        return parse(text, "\\\"/");
    }

    private static @Nullable String parse(AsciiString text, String escapable) {
        if (!Syntax.isPrintable(text)) {
            return null;
        }
        String spelled = text.toString();
        String key = spelled.startsWith("\"") ? unquote(spelled, escapable) : spelled;
        return key != null && !key.isEmpty() && key.length() <= Limits.MAX_KEY_BYTES ? key : null;
    }

    private static @Nullable String unquote(String quoted, String escapable) {
        int last = quoted.length() - 1;
        if (quoted.indexOf('"', 1) == last && quoted.indexOf('\\') < 0) {
            return quoted.substring(1, last);
        }
        StringBuilder key = new StringBuilder();
        int at = 1;
        while (at < last && quoted.charAt(at) != '"') {
            if (quoted.charAt(at) == '\\' && escapable.indexOf(quoted.charAt(++at)) < 0) {
                return null;
            }
            key.append(quoted.charAt(at++));
        }
        return at == last && quoted.charAt(last) == '"' ? key.toString() : null;
    }
}
