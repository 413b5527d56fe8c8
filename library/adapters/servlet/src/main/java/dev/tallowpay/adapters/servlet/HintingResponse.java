package dev.tallowpay.adapters.servlet;

import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.Trouble;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Locale;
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

    private final Stay.Admitted stay;
    private final Progress progress;
    private final SameWrapper<ServletOutputStream> stream = new SameWrapper<>(out -> new SealingStream(out, this));
    private final SameWrapper<PrintWriter> writer = new SameWrapper<>(out -> SealingWriter.around(out, this));
    private volatile ServletRequest request;

    /** As in {@link GuardedRequest}. */
    private @Nullable ServletResponse origin;

    HintingResponse(ServletRequest request, HttpServletResponse response, Stay.Admitted stay) {
        this(request, response, stay, new Progress());
    }

    private HintingResponse(
            ServletRequest request, HttpServletResponse response, Stay.Admitted stay, Progress progress) {
        super(response);
        this.request = request;
        this.stay = stay;
        this.progress = progress;
    }

    static Optional<HintingResponse> within(ServletResponse response) {
        if (response instanceof HintingResponse hinting) {
            return Optional.of(hinting);
        }
        return response instanceof ServletResponseWrapper outer ? within(outer.getResponse()) : Optional.empty();
    }

    /** For another of the objects through which the same answer can be written. */
    HintingResponse alsoAround(HttpServletResponse response, ServletRequest answering) {
        return new HintingResponse(answering, response, stay, progress);
    }

    HintingResponse twin(ServletRequest answering) {
        HintingResponse twin = alsoAround(wrapped(), answering);
        twin.origin = wrapped();
        return twin;
    }

    @Override
    public void setResponse(ServletResponse response) {
        if (!response.equals(origin)) {
            super.setResponse(response);
        }
    }

    /** Answers with a refusal, if that is what was thrown and it is not too late. Returns whether it did. */
    boolean refuseFor(Throwable thrown) {
        Trouble trouble = stay.troubleBehind(thrown);
        return (trouble != null && progress.refusalSent) || refuse(trouble);
    }

    private boolean refuse(@Nullable Trouble trouble) {
        // An include cannot set a status.
        if (trouble == null || super.isCommitted() || request.getDispatcherType() == DispatcherType.INCLUDE) {
            return false;
        }
        progress.heldError = null;
        HintHeaders.refuse(wrapped(), trouble, stay.unanswered());
        progress.hinted = true;
        return true;
    }

    /**
     * Until {@link #endDispatch}, a 500 that this thread sends is held back. A framework may send one for an exception
     * and only then throw that, as Jersey does. Returns false if a dispatch is already under way.
     */
    boolean beginDispatch(ServletRequest dispatched) {
        if (Thread.currentThread().equals(progress.dispatcher)) {
            return false;
        }
        progress.dispatcher = Thread.currentThread();
        request = dispatched;
        return true;
    }

    void endDispatch() {
        progress.dispatcher = null;
        sendHeldError();
    }

    /** Also before anything else is done with the body, so that the container treats that as after any error. */
    private void sendHeldError() {
        ErrorPage held = progress.heldError;
        progress.heldError = null;
        if (held != null && !super.isCommitted()) {
            try {
                held.send();
            } catch (IOException unsent) {
                throw new UncheckedIOException(unsent);
            }
        }
    }

    /** Before the exception reaches the filter, Jersey 3.1 writes a second answer, and Spring resets the buffer. */
    private void stopAwaitingException() {
        ErrorPage held = progress.heldError;
        if (held != null) {
            progress.heldError = () -> sendAtOnce(SC_INTERNAL_SERVER_ERROR, held);
            sendHeldError();
        }
    }

    @Override
    public boolean isCommitted() {
        return progress.heldError != null || progress.refusalSent || super.isCommitted();
    }

    /** Whether the response may end through the container's own objects, without a word to this one. */
    void mayEndUnseen(boolean unseen) {
        progress.mayEndUnseen = unseen;
        if (unseen) {
            seal();
        }
    }

    /** The head is final, or may leave now. */
    void seal() {
        sendHeldError();
        hintFor(getStatus());
    }

    /**
     * Up to this many more bytes of the body are about to be written. Returns false if a refusal has gone in the body's
     * place: over HTTP/2, Tomcat would send them beyond its length of 0.
     */
    boolean admitWrite(long bytes) {
        stopAwaitingException();
        progress.writtenBytes += bytes;
        if (Trouble.ofHttpStatus(getStatus()) != null
                && (progress.writtenBytes >= Math.min(getBufferSize(), SURELY_BUFFERED_BYTES)
                        || containsHeader("Content-Length"))) {
            seal();
        }
        return !progress.refusalSent;
    }

    @Override
    public void setStatus(int status) {
        if (progress.heldError != null || progress.refusalSent) {
            changeHead(() -> super.setStatus(status));
            return;
        }
        Trouble trouble = failureBehind(status).map(stay::troubleBehind).orElse(null);
        super.setStatus(trouble == null ? status : trouble.httpStatus());
        if (trouble != null) {
            HintHeaders.forbidCaching(wrapped());
        }
        if (progress.mayEndUnseen || progress.hinted || request.getDispatcherType() == DispatcherType.FORWARD) {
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
        stopAwaitingException();
        super.resetBuffer();
        progress.writtenBytes = 0;
        seal();
    }

    @Override
    public void setContentLength(int length) {
        changeHeader("Content-Length", () -> super.setContentLength(length));
    }

    @Override
    public void setContentLengthLong(long length) {
        changeHeader("Content-Length", () -> super.setContentLengthLong(length));
    }

    @Override
    public void setHeader(String name, String value) {
        changeHeader(name, () -> super.setHeader(name, value));
    }

    @Override
    public void addHeader(String name, String value) {
        changeHeader(name, () -> super.addHeader(name, value));
    }

    @Override
    public void setIntHeader(String name, int value) {
        changeHeader(name, () -> super.setIntHeader(name, value));
    }

    @Override
    public void addIntHeader(String name, int value) {
        changeHeader(name, () -> super.addIntHeader(name, value));
    }

    @Override
    public void setDateHeader(String name, long value) {
        changeHeader(name, () -> super.setDateHeader(name, value));
    }

    @Override
    public void addDateHeader(String name, long value) {
        changeHeader(name, () -> super.addDateHeader(name, value));
    }

    @Override
    public void addCookie(Cookie cookie) {
        changeHead(() -> super.addCookie(cookie));
    }

    @Override
    public void setLocale(Locale locale) {
        changeHead(() -> super.setLocale(locale));
    }

    @Override
    public void setContentType(String type) {
        changeHead(() -> super.setContentType(type));
    }

    @Override
    public void setBufferSize(int bytes) {
        sendHeldError();
        super.setBufferSize(bytes);
    }

    private void changeHeader(String name, Runnable change) {
        if (progress.writtenBytes > 0 && "Content-Length".equalsIgnoreCase(name)) {
            seal(); // A response is over once it has its length.
        } else if (HintHeaders.RETRY_AFTER.equalsIgnoreCase(name)) {
            takeHintBack();
        }
        changeHead(change);
    }

    /** What follows an error that is held back reaches the container after it. */
    private void changeHead(Runnable change) {
        if (progress.refusalSent) {
            return;
        }
        ErrorPage held = progress.heldError;
        if (held == null) {
            change.run();
        } else {
            progress.heldError = () -> {
                held.send();
                change.run();
            };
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
            progress.heldError = page;
        } else {
            sendAtOnce(status, page);
        }
    }

    private void sendAtOnce(int status, ErrorPage page) throws IOException {
        if (refuse(likelyTrouble(status))) {
            // As final as the error would have been.
            progress.refusalSent = true;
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
        return Thread.currentThread().equals(progress.dispatcher)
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
    public void sendRedirect(String location, int status) throws IOException {
        sendHeldError();
        super.sendRedirect(location, status);
    }

    @Override
    public void sendRedirect(String location, boolean clearBuffer) throws IOException {
        sendHeldError();
        super.sendRedirect(location, clearBuffer);
    }

    @Override
    public void sendRedirect(String location, int status, boolean clearBuffer) throws IOException {
        sendHeldError();
        super.sendRedirect(location, status, clearBuffer);
    }

    @Override
    public void flushBuffer() throws IOException {
        seal();
        super.flushBuffer();
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
        return progress.refusalSent ? new DiscardingStream() : stream.around(super.getOutputStream());
    }

    @Override
    public PrintWriter getWriter() throws IOException {
        return writer.around(super.getWriter());
    }

    @Override
    public void reset() {
        sendHeldError();
        String share = getHeader(Fields.RETRY_SHARE);
        super.reset();
        progress.writtenBytes = 0;
        progress.hinted = false;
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
            progress.hinted = true;
        }
    }

    private void takeHintBack() {
        if (progress.hinted) {
            progress.hinted = false;
            HintHeaders.remove(wrapped());
        }
    }

    private HttpServletResponse wrapped() {
        return (HttpServletResponse) getResponse();
    }

    /** What all wrappers of one answer share. */
    private static final class Progress {
        long writtenBytes;
        volatile boolean hinted;

        /** Jersey answers again after it has completed, when Jetty may be using the response for the next request. */
        volatile boolean refusalSent;

        volatile boolean mayEndUnseen;
        volatile @Nullable Thread dispatcher;
        volatile @Nullable ErrorPage heldError;
    }

    private interface ErrorPage {
        void send() throws IOException;
    }
}
