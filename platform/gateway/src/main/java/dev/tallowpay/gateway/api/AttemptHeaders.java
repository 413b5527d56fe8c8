package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Limits;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.overload.Began;
import dev.tallowpay.rpc.Trace;
import io.netty.util.AsciiString;
import java.util.Base64;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reads the headers that describe an attempt. */
final class AttemptHeaders {
    private static final long DEFAULT_BUDGET_MILLIS = 2_000;
    private static final long MAX_PATIENCE_MILLIS = TimeUnit.DAYS.toMillis(1);
    private static final int MAX_TICKET_CHARS = 256;

    /** A result keeps its request id for good, on three disks, so ours are short. */
    private static final int GENERATED_ID_BYTES = 12;

    private AttemptHeaders() {}

    static String requestId(Inbound request, RandomGenerator random) throws BadRequest {
        String given = printable(request, Header.REQUEST_ID, Limits.MAX_REQUEST_ID_BYTES);
        return given != null ? given : newRequestId(random);
    }

    /** The same without a copy; null if the given one is no good. */
    static @Nullable CharSequence requestId(@Nullable AsciiString given, RandomGenerator random) {
        if (given == null || given.isEmpty()) {
            return newRequestId(random);
        }
        return Texts.printable(given, Limits.MAX_REQUEST_ID_BYTES) ? given : null;
    }

    static String newRequestId(RandomGenerator random) {
        byte[] id = new byte[GENERATED_ID_BYTES];
        random.nextBytes(id);
        return Base64.getUrlEncoder().encodeToString(id);
    }

    static String key(Inbound request) throws BadRequest {
        AsciiString header = request.header(Header.IDEMPOTENCY_KEY);
        if (header == null) {
            throw Problem.MISSING_KEY.because("send an Idempotency-Key header, and the same one if you try again");
        }
        String key = Keys.parse(header);
        if (key == null) {
            throw invalid(Header.IDEMPOTENCY_KEY, Keys.RULE);
        }
        return key;
    }

    /** The key with the spaces that came around it, if that spelling is itself a bare key. */
    static @Nullable String paddedKey(Inbound request) {
        AsciiString padded = request.paddedKey();
        return padded == null ? null : Keys.parse(padded);
    }

    static long budgetNanos(Inbound request, long waitedMillis) throws BadRequest {
        long millis = number(request, Header.DEADLINE_MS, DEFAULT_BUDGET_MILLIS);
        return TimeUnit.MILLISECONDS.toNanos(
                Math.max(0, Math.min(millis, Api.MAX_BUDGET.toMillis()) - spentMillis(request) + waitedMillis));
    }

    static long patienceNanos(Inbound request) throws BadRequest {
        long millis = Math.min(number(request, Header.PATIENCE_MS, 0), MAX_PATIENCE_MILLIS);
        // Zero stands for a caller who did not say.
        return TimeUnit.MILLISECONDS.toNanos(millis == 0 ? 0 : Math.max(1, millis - spentMillis(request)));
    }

    /** What a proxy has used of the caller's time. It is in seconds, and may be a sum, because nginx cannot calculate. */
    static long spentMillis(Inbound request) throws BadRequest {
        AsciiString text = request.header(Header.SPENT_SECONDS);
        if (text == null) {
            return 0;
        }
        long millis = 0;
        int from = 0;
        for (int plus = text.indexOf('+', 0); plus >= 0; plus = text.indexOf('+', from)) {
            millis += millisOf(text.subSequence(from, plus, false));
            from = plus + 1;
        }
        return millis + millisOf(text.subSequence(from, text.length(), false));
    }

    private static long millisOf(AsciiString text) throws BadRequest {
        int point = text.length() - 4;
        boolean pointed = point > 0 && text.charAt(point) == '.';
        long seconds = pointed ? Texts.wholeNumber(text.subSequence(0, point, false)) : -1;
        long millis = pointed ? Texts.wholeNumber(text.subSequence(point + 1, text.length(), false)) : -1;
        if (seconds < 0 || millis < 0) {
            throw invalid(Header.SPENT_SECONDS, "seconds with three decimals, such as 0.250");
        }
        return Math.min(TimeUnit.SECONDS.toMillis(seconds), MAX_PATIENCE_MILLIS) + millis;
    }

    /** When the call began, or {@link Began#UNSTATED}. */
    static long beganMillis(Inbound request, @Nullable String key) throws BadRequest {
        return request.header(Header.BEGAN_MS) == null ? Began.inKey(key) : number(request, Header.BEGAN_MS, 0);
    }

    static int attemptNumber(Inbound request) throws BadRequest {
        return (int) Math.min(number(request, Header.ATTEMPT, 0), Integer.MAX_VALUE);
    }

    static @Nullable String ticket(Inbound request) throws BadRequest {
        return printable(request, Header.RETRY_TICKET, MAX_TICKET_CHARS);
    }

    /** W3C trace context says to start a new trace, not to fail, when the header is malformed. */
    static Trace trace(Inbound request, RandomGenerator random) {
        AsciiString parent = request.header(Header.TRACEPARENT);
        Trace given = parent == null ? Trace.NONE : TraceParent.read(parent);
        return given.high() != 0 || given.low() != 0 ? given : new Trace(random.nextLong(), random.nextLong());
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
        AsciiString value = request.header(header);
        if (value == null || value.isEmpty()) {
            return null;
        }
        if (!Texts.printable(value, maxLength)) {
            throw invalid(header, Texts.printableRule(maxLength));
        }
        return value.toString();
    }

    private static BadRequest invalid(Header header, String rule) {
        return Problem.INVALID_HEADER.because(header + " must be " + rule);
    }
}
