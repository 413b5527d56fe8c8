package dev.tallowpay.harness.load.http;

import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP response, with the headers that devices read.
 *
 * @param retryAfterS 0 if the header is absent or no whole number, and likewise {@code retryAfterMs} and {@code nowMs}
 */
public record Answer(
        int status,
        @Nullable CharSequence outcome,
        int retryAfterS,
        int retryAfterMs,
        @Nullable String ticket,
        boolean replayed,
        long nowMs,
        byte[] body) {
    private static final AsciiString OUTCOME = AsciiString.cached("outcome");
    private static final AsciiString RETRY_AFTER = AsciiString.cached("retry-after");
    private static final AsciiString RETRY_AFTER_MS = AsciiString.cached("retry-after-ms");
    private static final AsciiString RETRY_TICKET = AsciiString.cached("retry-ticket");
    private static final AsciiString REPLAYED = AsciiString.cached("idempotent-replayed");
    private static final AsciiString NOW_MS = AsciiString.cached("now-ms");
    private static final AsciiString STATUS = AsciiString.cached(":status");

    /** Gathers an answer's headers. */
    static final class Fields implements BiConsumer<AsciiString, AsciiString> {
        int status;
        private @Nullable CharSequence outcome;
        private int retryAfterS;
        private int retryAfterMs;
        private @Nullable String ticket;
        private boolean replayed;
        private long nowMs;

        /** The name must be in lower case. */
        @Override
        public void accept(AsciiString name, AsciiString value) {
            if (is(name, STATUS)) {
                status = number(value);
            } else if (is(name, OUTCOME)) {
                outcome = value.toString();
            } else if (is(name, RETRY_AFTER)) {
                retryAfterS = number(value);
            } else if (is(name, RETRY_AFTER_MS)) {
                retryAfterMs = number(value);
            } else if (is(name, RETRY_TICKET)) {
                ticket = value.toString();
            } else if (is(name, REPLAYED)) {
                replayed = AsciiString.contentEquals("true", value);
            } else if (is(name, NOW_MS)) {
                nowMs = longNumber(value);
            }
        }

        Answer with(byte[] body) {
            return new Answer(status, outcome, retryAfterS, retryAfterMs, ticket, replayed, nowMs, body);
        }

        /** Without the hashing that {@code equals} begins with. */
        private static boolean is(AsciiString name, AsciiString known) {
            int from = name.arrayOffset();
            return name.length() == known.length()
                    && Arrays.equals(name.array(), from, from + name.length(), known.array(), 0, known.length());
        }
    }

    private static int number(CharSequence text) {
        long number = longNumber(text);
        return number > Integer.MAX_VALUE ? 0 : (int) number;
    }

    private static long longNumber(CharSequence text) {
        try {
            return Math.max(0, Long.parseLong(text, 0, text.length(), 10));
        } catch (NumberFormatException e) {
            return 0;
        }
    }

    /** Whether the status is one of the three that ask the caller to come back. */
    public boolean saysComeBack() {
        return status == 429 || status == 503 || status == 504;
    }
}
