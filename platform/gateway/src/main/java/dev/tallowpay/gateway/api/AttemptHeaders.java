package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Limits;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.rpc.Trace;
import java.util.Base64;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reads the headers that describe an attempt. */
final class AttemptHeaders {
    private static final long DEFAULT_BUDGET_MILLIS = 2_000;
    private static final long MAX_PATIENCE_MILLIS = TimeUnit.DAYS.toMillis(1);
    private static final int MAX_TICKET_CHARS = 256;
    private static final int TRACEPARENT_CHARS = 55;

    /** A result keeps its request id for good, on three disks, so ours are short. */
    private static final int GENERATED_ID_BYTES = 12;

    private AttemptHeaders() {}

    static String requestId(Inbound request, RandomGenerator random) throws BadRequest {
        String given = printable(request, Header.REQUEST_ID, Limits.MAX_REQUEST_ID_BYTES);
        return given != null ? given : newRequestId(random);
    }

    static String newRequestId(RandomGenerator random) {
        byte[] id = new byte[GENERATED_ID_BYTES];
        random.nextBytes(id);
        return Base64.getUrlEncoder().encodeToString(id);
    }

    static String key(Inbound request) throws BadRequest {
        CharSequence header = request.header(Header.IDEMPOTENCY_KEY);
        if (header == null) {
            throw Problem.MISSING_KEY.because("send an Idempotency-Key header, and the same one if you try again");
        }
        String key = Keys.parse(header.toString());
        if (key == null) {
            throw invalid(Header.IDEMPOTENCY_KEY, Keys.RULE);
        }
        return key;
    }

    /** The key with the spaces that came around it, if that spelling is itself a bare key. */
    static @Nullable String paddedKey(Inbound request) {
        CharSequence padded = request.paddedKey();
        return padded == null ? null : Keys.parse(padded.toString());
    }

    static long budgetNanos(Inbound request) throws BadRequest {
        long millis = number(request, Header.DEADLINE_MS, DEFAULT_BUDGET_MILLIS);
        return TimeUnit.MILLISECONDS.toNanos(Math.min(millis, Api.MAX_BUDGET.toMillis()));
    }

    static long patienceNanos(Inbound request) throws BadRequest {
        return TimeUnit.MILLISECONDS.toNanos(Math.min(number(request, Header.PATIENCE_MS, 0), MAX_PATIENCE_MILLIS));
    }

    static int attemptNumber(Inbound request) throws BadRequest {
        return (int) Math.min(number(request, Header.ATTEMPT, 0), Integer.MAX_VALUE);
    }

    static @Nullable String ticket(Inbound request) throws BadRequest {
        return printable(request, Header.RETRY_TICKET, MAX_TICKET_CHARS);
    }

    /** W3C trace context says to start a new trace, not to fail, when the header is malformed. */
    static Trace trace(Inbound request, RandomGenerator random) {
        CharSequence parent = request.header(Header.TRACEPARENT);
        if (parent != null && wellFormed(parent)) {
            Trace trace = new Trace(
                    HexFormat.fromHexDigitsToLong(parent, 3, 19), HexFormat.fromHexDigitsToLong(parent, 19, 35));
            if (!trace.equals(Trace.NONE)) {
                return trace;
            }
        }
        return new Trace(random.nextLong(), random.nextLong());
    }

    private static boolean wellFormed(CharSequence parent) {
        if (parent.length() < TRACEPARENT_CHARS) {
            return false;
        }
        for (int i = 0; i < TRACEPARENT_CHARS; i++) {
            char c = parent.charAt(i);
            boolean separator = i == 2 || i == 35 || i == 52;
            if (separator ? c != '-' : !HexFormat.isHexDigit(c)) {
                return false;
            }
        }
        // Later versions may add fields; version ff is reserved.
        int version = HexFormat.fromHexDigits(parent, 0, 2);
        return version != 0xff
                && (parent.length() == TRACEPARENT_CHARS || (version > 0 && parent.charAt(TRACEPARENT_CHARS) == '-'));
    }

    private static long number(Inbound request, Header header, long ifAbsent) throws BadRequest {
        CharSequence text = request.header(header);
        long value = text == null ? ifAbsent : Texts.wholeNumber(text);
        if (value < 0) {
            throw invalid(header, "a whole number in decimal digits");
        }
        return value;
    }

    private static @Nullable String printable(Inbound request, Header header, int maxLength) throws BadRequest {
        CharSequence value = request.header(header);
        if (value == null || value.isEmpty()) {
            return null;
        }
        String text = value.toString();
        if (!Texts.printable(text, maxLength)) {
            throw invalid(header, Texts.printableRule(maxLength));
        }
        return text;
    }

    private static BadRequest invalid(Header header, String rule) {
        return Problem.INVALID_HEADER.because(header + " must be " + rule);
    }
}
