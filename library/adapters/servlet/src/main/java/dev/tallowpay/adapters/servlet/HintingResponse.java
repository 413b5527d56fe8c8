package dev.tallowpay.adapters.servlet;

import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.Trouble;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;

/**
 * Adds the time to return to every 429, 503 and 504 that the application sends without one. It decides at the last
 * moment before the head may leave, since the application sets status and headers in any order, and may change its mind.
 */
final class HintingResponse extends HttpServletResponseWrapper {
    private static final String RETRY_AFTER = "Retry-After";

    final Stay.Admitted stay;
    private long writtenBytes;

    HintingResponse(HttpServletResponse response, Stay.Admitted stay) {
        super(response);
        this.stay = stay;
    }

    /** Sends no body and no error page: a refusal has to be cheap. */
    static void refuse(HttpServletResponse response, Trouble trouble, Hint hint) {
        response.resetBuffer();
        response.setStatus(trouble.httpStatus());
        write(hint, response);
        response.setContentLength(0);
    }

    /** The head is final, or may leave now. */
    void seal() {
        hintFor(getStatus());
    }

    /** Up to this many more bytes of the body are about to be written. */
    void beforeWrite(long bytes) {
        writtenBytes += bytes;
        if (Trouble.ofHttpStatus(getStatus()) != null
                && (writtenBytes >= getBufferSize() || containsHeader("Content-Length"))) {
            seal();
        }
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

    @Override
    public void flushBuffer() throws IOException {
        seal();
        super.flushBuffer();
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
        return new SealingStream(super.getOutputStream(), this);
    }

    @Override
    public PrintWriter getWriter() throws IOException {
        return SealingWriter.around(super.getWriter(), this);
    }

    @Override
    public void reset() {
        String share = getHeader(Fields.RETRY_SHARE);
        super.reset();
        setHeader(Fields.RETRY_SHARE, share);
    }

    private void hintFor(int status) {
        if (Trouble.ofHttpStatus(status) == null || isCommitted()) {
            return;
        }
        if (containsHeader(RETRY_AFTER)) {
            // An application that names a time, for a quota say, knows better. How fast it says no is no latency.
            stay.leaveTheLimit();
        } else {
            write(stay.unanswered(), this);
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
