package dev.tallowpay.adapters.servlet;

import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Trouble;
import jakarta.servlet.http.HttpServletResponse;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** A hint, or a whole refusal, in a response. */
final class HintHeaders {
    static final String RETRY_AFTER = "Retry-After";
    private static final String RETRY_AFTER_MS = "Retry-After-Ms";
    private static final Pattern FOR_SOME_CACHES = Pattern.compile("(?i).+-Cache-Control|Surrogate-Control");

    private HintHeaders() {}

    /** Sends no body and no error page: a refusal has to be cheap. */
    static void refuse(HttpServletResponse response, Trouble trouble, Hint hint) {
        response.resetBuffer();
        response.setStatus(trouble.httpStatus());
        write(hint, response);
        forbidCaching(response);
        response.setContentLength(0);
    }

    /** The handler's other headers stay, for CORS say. What it told caches was meant for its answer. */
    static void forbidCaching(HttpServletResponse response) {
        response.setHeader("Cache-Control", "no-store");
        response.getHeaderNames().stream()
                .filter(FOR_SOME_CACHES.asMatchPredicate())
                .toList()
                .forEach(name -> response.setHeader(name, "no-store"));
    }

    static void write(Hint hint, HttpServletResponse response) {
        long millis = Math.max(1, TimeUnit.NANOSECONDS.toMillis(hint.retryAfterNanos()));
        // Rounded up: some clients take 0 for leave to retry at once.
        response.setHeader(RETRY_AFTER, Long.toString((millis + 999) / 1000));
        response.setHeader(RETRY_AFTER_MS, Long.toString(millis));
        if (hint.ticket() != null) {
            response.setHeader(Fields.RETRY_TICKET, hint.ticket());
        }
    }

    /** Null removes a header from Servlet 6.1 on. */
    static void remove(HttpServletResponse response) {
        List.of(RETRY_AFTER, RETRY_AFTER_MS, Fields.RETRY_TICKET).forEach(name -> response.setHeader(name, null));
    }
}
