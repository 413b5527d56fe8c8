package dev.tallowpay.harness.load.http;

import io.netty.util.AsciiString;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP response, with the headers that devices read.
 *
 * @param retryAfterS 0 if the header is absent or no whole number, and likewise {@code retryAfterMs}
 */
public record Answer(
        int status,
        @Nullable CharSequence outcome,
        int retryAfterS,
        int retryAfterMs,
        @Nullable String ticket,
        boolean replayed,
        byte[] body) {
    private static final AsciiString OUTCOME = AsciiString.cached("outcome");
    private static final AsciiString RETRY_AFTER = AsciiString.cached("retry-after");
    private static final AsciiString RETRY_AFTER_MS = AsciiString.cached("retry-after-ms");
    private static final AsciiString RETRY_TICKET = AsciiString.cached("retry-ticket");
    private static final AsciiString REPLAYED = AsciiString.cached("idempotent-replayed");

    static Answer of(int status, Function<AsciiString, @Nullable CharSequence> headers, byte[] body) {
        CharSequence ticket = headers.apply(RETRY_TICKET);
        return new Answer(
                status,
                headers.apply(OUTCOME),
                number(headers.apply(RETRY_AFTER)),
                number(headers.apply(RETRY_AFTER_MS)),
                ticket == null ? null : ticket.toString(),
                AsciiString.contentEquals("true", headers.apply(REPLAYED)),
                body);
    }

    static int number(@Nullable CharSequence text) {
        try {
            return text == null ? 0 : Math.max(0, Integer.parseInt(text, 0, text.length(), 10));
        } catch (NumberFormatException e) {
            return 0;
        }
    }

    /** Whether the status is one of the three that ask the caller to come back. */
    public boolean saysComeBack() {
        return status == 429 || status == 503 || status == 504;
    }
}
