package dev.tallowpay.adapters.servlet;

import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.Trouble;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Adds the time to return to every 429, 503 and 504 that the application sends without one. It decides at the last
 * moment before the head may leave, since the application sets status and headers in any order, and may change its mind.
 * Where the container would give it no such moment, it hints early, and takes the hint back if it must.
 */
final class HintingResponse extends HttpServletResponseWrapper {
    /** A container may send a longer write at once, however large its buffer is. Jetty does. */
    static final int SURELY_BUFFERED_BYTES = 8192;

    final Stay.Admitted stay;
    private final ServletRequest request;
    private long writtenBytes;
    private volatile boolean hinted;
    private volatile boolean refusalSent;
    private volatile boolean mayEndUnseen;
    private volatile @Nullable Thread dispatcher;
    private volatile @Nullable ErrorPage heldError;

    HintingResponse(ServletRequest request, HttpServletResponse response, Stay.Admitted stay) {
        super(response);
        this.request = request;
        this.stay = stay;
    }

    /** Answers with a refusal, if that is what was thrown and it is not too late. Returns whether it did. */
    boolean refuseFor(Throwable thrown) {
        Trouble trouble = stay.troubleBehind(thrown);
        return (trouble != null && refusalSent) || refuse(trouble);
    }

    private boolean refuse(@Nullable Trouble trouble) {
        // An include cannot set a status.
        if (trouble == null || super.isCommitted() || request.getDispatcherType() == DispatcherType.INCLUDE) {
            return false;
        }
        heldError = null;
        HintHeaders.refuse(wrapped(), trouble, stay.unanswered());
        hinted = true;
        return true;
    }

    /**
     * Until {@link #endDispatch}, a 500 that this thread sends is held back. A framework may send one for an exception
     * and only then throw that, as Jersey does. Returns false if a dispatch is already under way.
     */
    boolean beginDispatch() {
        if (Thread.currentThread().equals(dispatcher)) {
            return false;
        }
        dispatcher = Thread.currentThread();
        return true;
    }

    void endDispatch() {
        dispatcher = null;
        sendHeldError();
    }

    /** Also before anything else is done with the body, so that the container treats that as after any error. */
    private void sendHeldError() {
        ErrorPage held = heldError;
        heldError = null;
        if (held != null && !super.isCommitted()) {
            try {
                held.send();
            } catch (IOException unsent) {
                throw new UncheckedIOException(unsent);
            }
        }
    }

    @Override
    public boolean isCommitted() {
        return heldError != null || super.isCommitted();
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
        sendHeldError();
        hintFor(getStatus());
    }

    /** Up to this many more bytes of the body are about to be written. */
    void beforeWrite(long bytes) {
        sendHeldError();
        writtenBytes += bytes;
        if (Trouble.ofHttpStatus(getStatus()) != null
                && (writtenBytes >= Math.min(getBufferSize(), SURELY_BUFFERED_BYTES)
                        || containsHeader("Content-Length"))) {
            seal();
        }
    }

    @Override
    public void setStatus(int status) {
        if (heldError != null) {
            return;
        }
        Trouble trouble = failureBehind(status).map(stay::troubleBehind).orElse(null);
        super.setStatus(trouble == null ? status : trouble.httpStatus());
        if (trouble != null) {
            HintHeaders.forbidCaching(wrapped());
        }
        if (mayEndUnseen || hinted || request.getDispatcherType() == DispatcherType.FORWARD) {
            seal();
        }
    }

    /**
     * A framework may make an error of its own of a refusal: Spring sends a 500 for one during serialisation, and a 400 for
     * one while it converts an argument. The exception is then in the request, under a name that is the framework's.
     */
    private Optional<Throwable> failureBehind(int status) {
        if (status != SC_INTERNAL_SERVER_ERROR && status != SC_BAD_REQUEST) {
            return Optional.empty();
        }
        return Failures.in(request).stream()
                .filter(thrown -> stay.troubleBehind(thrown) != null)
                .findFirst();
    }

    /** Every forward begins with this, and ends with the container closing the response. */
    @Override
    public void resetBuffer() {
        sendHeldError();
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
        send(status, () -> super.sendError(status));
    }

    @Override
    public void sendError(int status, String message) throws IOException {
        send(status, () -> super.sendError(status, message));
    }

    private void send(int status, ErrorPage page) throws IOException {
        sendHeldError();
        if (refusesInstead(status)) {
            return;
        }
        hintFor(status);
        if (status == SC_INTERNAL_SERVER_ERROR && mayHoldError()) {
            super.setStatus(status);
            heldError = page;
        } else if (refuse(likelyTrouble(status))) {
            // As final as the error would have been. Jersey writes to an uncommitted response even after completing it.
            refusalSent = true;
            super.flushBuffer();
        } else {
            page.send();
        }
    }

    /** Of a 500 that cannot wait for its exception, and shows none. The errand is then all there is to go by. */
    private @Nullable Trouble likelyTrouble(int status) {
        boolean unexplained =
                status == SC_INTERNAL_SERVER_ERROR && Failures.in(request).isEmpty();
        return unexplained ? stay.latestTrouble() : null;
    }

    /** A forward, or another thread, could end the response before the dispatch does. */
    private boolean mayHoldError() {
        return Thread.currentThread().equals(dispatcher)
                && !isCommitted()
                && !request.isAsyncStarted()
                && request.getDispatcherType() != DispatcherType.FORWARD
                && request.getDispatcherType() != DispatcherType.INCLUDE;
    }

    private boolean refusesInstead(int status) {
        boolean refused = failureBehind(status).map(this::refuseFor).orElse(false);
        if (refused) {
            request.removeAttribute(RequestDispatcher.ERROR_EXCEPTION);
        }
        return refused;
    }

    @Override
    public void sendRedirect(String location) throws IOException {
        sendHeldError();
        super.sendRedirect(location);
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
        sendHeldError();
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

    private interface ErrorPage {
        void send() throws IOException;
    }
}
