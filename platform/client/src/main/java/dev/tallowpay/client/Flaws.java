package dev.tallowpay.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.client.Messages.Problem;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Input that the API does not allow, and that a gateway might never get to refuse. The JDK writes {@code ?} for what it
 * cannot encode, which would make one key, product or account of two.
 */
final class Flaws {
    private static final Pattern KEY = Pattern.compile("[ -~]{1,255}");
    private static final Pattern TOKEN = Pattern.compile("[ -~]*");

    private Flaws() {}

    static Optional<Problem> ofKey(String key) {
        return unless(
                KEY.matcher(key).matches(), 400, "invalid_header", "a key is 1 to 255 printable ASCII characters");
    }

    static Optional<Problem> ofToken(String token) {
        return unless(
                TOKEN.matcher(token).matches(), 401, "invalid_token", "a token is printable ASCII, with no line break");
    }

    static Optional<Problem> ofText(String text) {
        return unless(UTF_8.newEncoder().canEncode(text), 400, "invalid_field", "a text has half a surrogate pair");
    }

    private static Optional<Problem> unless(boolean allowed, int status, String code, String rule) {
        return allowed ? Optional.empty() : Optional.of(new Problem(status, code, "not sent: " + rule, null));
    }
}
