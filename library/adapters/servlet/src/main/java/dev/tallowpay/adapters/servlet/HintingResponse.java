package dev.tallowpay.adapters.servlet;

import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.Trouble;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Adds the time to return to every 429, 503 and 504 that the application sends itself. */
final class HintingResponse extends HttpServletResponseWrapper {
    private static final String RETRY_AFTER = "Retry-After";

    private final Stay.Admitted stay;

    HintingResponse(HttpServletResponse response, Stay.Admitted stay) {
        super(response);
        this.stay = stay;
    }

    /** Sends no body and no error page: a refusal has to be cheap. */
    static void refuse(HttpServletResponse response, Trouble trouble, Hint hint) {
        response.resetBuffer();
        response.setStatus(trouble.httpStatus());
        response.setContentLength(0);
        write(hint, response);
    }

    @Override
    public void setStatus(int status) {
        hintFor(status);
        super.setStatus(status);
    }

    @Override
    public void sendError(int status) throws IOException {
        hintFor(status);
        super.sendError(status);
    }

    @Override
    public void sendError(int status, String message) throws IOException {
        hintFor(status);
        super.sendError(status, message);
    }

    private void hintFor(int status) {
        if (Trouble.ofHttpStatus(status) != null) {
            Hint hint = stay.unanswered();
            // An application that names a time, for a quota say, knows better.
            if (!containsHeader(RETRY_AFTER)) {
                write(hint, this);
            }
        }
    }

    private static void write(Hint hint, HttpServletResponse response) {
        long millis = Math.max(1, TimeUnit.NANOSECONDS.toMillis(hint.retryAfterNanos()));
        // Rounded up: some clients take 0 for leave to retry at once.
        response.setHeader(RETRY_AFTER, Long.toString((millis + 999) / 1000));
        response.setHeader("Retry-After-Ms", Long.toString(millis));
        if (hint.ticket() != null) {
            response.setHeader(Fields.RETRY_TICKET, hint.ticket());
        }
    }
}
