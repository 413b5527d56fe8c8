package dev.tallowpay.adapters.servlet;

import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;

/**
 * Adds the time to return to every 429, 503 and 504 that the application sends without one. It decides at the last
 * moment before the head may leave, since the application sets status and headers in any order, and may change its mind.
 * Where the container would give it no such moment, it hints early, and takes the hint back if it must.
 */
final class HintingResponse extends HttpServletResponseWrapper {
    /** A container may send a longer write at once, however large its buffer is. Jetty does. */
    private static final int SURELY_BUFFERED_BYTES = 8192;

    final Stay.Admitted stay;
    private final ServletRequest request;
    private long writtenBytes;
    private volatile boolean hinted;
    private volatile boolean mayEndUnseen;

    HintingResponse(ServletRequest request, HttpServletResponse response, Stay.Admitted stay) {
        super(response);
        this.request = request;
        this.stay = stay;
    }

    /** Answers with a refusal, if that is what was thrown and it is not too late. Returns whether it did. */
    boolean refuseFor(Throwable thrown) {
        Trouble trouble = UnansweredException.troubleBehind(thrown);
        if (trouble == null || isCommitted()) {
            return false;
        }
        HintHeaders.refuse(wrapped(), trouble, stay.unanswered());
        hinted = true;
        return true;
    }

    /** Whether the response may end through the container's own objects, without a word to this one. */
    void mayEndUnseen(boolean unseen) {
        mayEndUnseen = unseen;
        if (unseen) {
            seal();
        }
    }

    /** The head is final, or may leave now. */
    void seal() {
        hintFor(getStatus());
    }

    /** Up to this many more bytes of the body are about to be written. */
    void beforeWrite(long bytes) {
        writtenBytes += bytes;
        if (Trouble.ofHttpStatus(getStatus()) != null
                && (writtenBytes >= Math.min(getBufferSize(), SURELY_BUFFERED_BYTES)
                        || containsHeader("Content-Length"))) {
            seal();
        }
    }

    @Override
    public void setStatus(int status) {
        super.setStatus(status);
        if (mayEndUnseen || hinted || request.getDispatcherType() == DispatcherType.FORWARD) {
            seal();
        }
    }

    /** Every forward begins with this, and ends with the container closing the response. */
    @Override
    public void resetBuffer() {
        super.resetBuffer();
        writtenBytes = 0;
        seal();
    }

    @Override
    public void setContentLength(int length) {
        beforeHeader("Content-Length");
        super.setContentLength(length);
    }

    @Override
    public void setContentLengthLong(long length) {
        beforeHeader("Content-Length");
        super.setContentLengthLong(length);
    }

    @Override
    public void setHeader(String name, String value) {
        beforeHeader(name);
        super.setHeader(name, value);
    }

    @Override
    public void addHeader(String name, String value) {
        beforeHeader(name);
        super.addHeader(name, value);
    }

    @Override
    public void setIntHeader(String name, int value) {
        beforeHeader(name);
        super.setIntHeader(name, value);
    }

    @Override
    public void addIntHeader(String name, int value) {
        beforeHeader(name);
        super.addIntHeader(name, value);
    }

    @Override
    public void setDateHeader(String name, long value) {
        beforeHeader(name);
        super.setDateHeader(name, value);
    }

    @Override
    public void addDateHeader(String name, long value) {
        beforeHeader(name);
        super.addDateHeader(name, value);
    }

    private void beforeHeader(String name) {
        if (writtenBytes > 0 && "Content-Length".equalsIgnoreCase(name)) {
            seal(); // A response is over once it has its length.
        } else if (HintHeaders.RETRY_AFTER.equalsIgnoreCase(name)) {
            takeHintBack();
        }
    }

    @Override
    public void sendError(int status) throws IOException {
        if (!refusesInstead(status)) {
            hintFor(status);
            super.sendError(status);
        }
    }

    @Override
    public void sendError(int status, String message) throws IOException {
        if (!refusesInstead(status)) {
            hintFor(status);
            super.sendError(status, message);
        }
    }

    /** A framework may make a 500 of an exception, as Spring does of one during serialisation, and leave it in the request. */
    private boolean refusesInstead(int status) {
        boolean refused = status == SC_INTERNAL_SERVER_ERROR
                && request.getAttribute(RequestDispatcher.ERROR_EXCEPTION) instanceof Throwable thrown
                && refuseFor(thrown);
        if (refused) {
            request.removeAttribute(RequestDispatcher.ERROR_EXCEPTION);
        }
        return refused;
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
        writtenBytes = 0;
        hinted = false;
        setHeader(Fields.RETRY_SHARE, share);
    }

    private void hintFor(int status) {
        if (isCommitted()) {
            return;
        }
        if (Trouble.ofHttpStatus(status) == null) {
            takeHintBack();
        } else if (containsHeader(HintHeaders.RETRY_AFTER)) {
            // An application that names a time, for a quota say, knows better. How fast it says no is no latency.
            stay.leaveTheLimit();
        } else {
            HintHeaders.write(stay.unanswered(), wrapped());
            hinted = true;
        }
    }

    private void takeHintBack() {
        if (hinted) {
            hinted = false;
            HintHeaders.remove(wrapped());
        }
    }

    private HttpServletResponse wrapped() {
        return (HttpServletResponse) getResponse();
    }
}
