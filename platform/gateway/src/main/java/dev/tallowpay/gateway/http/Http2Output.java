package dev.tallowpay.gateway.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.MAX_INITIAL_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import dev.tallowpay.gateway.http2.Frames;
import dev.tallowpay.gateway.http2.HeaderEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one HTTP/2 connection sends: a turn's frames in one buffer, and bodies as far as the caller's windows allow. */
final class Http2Output {
    /** An answer for many requests, encoded once but for their ids. */
    static final class Stock {
        private final byte[] fields;
        private final byte[] body;

        private Stock(byte[] fields, byte[] body) {
            this.fields = fields;
            this.body = body;
        }
    }

    private static final HeaderEncoder.Name STATUS = new HeaderEncoder.Name(":status");
    private static final int LEAST_BUFFER_BYTES = 1_024;

    /** Past this, a buffer goes to the socket at once: growing it would cost more than the write. */
    private static final int FULL_BUFFER_BYTES = 60 * 1_024;

    /**
     * Leaves room for the 101 and the other frames in one 16 KiB buffer of java.net.http, which may lose a second buffer
     * while it switches. curl can take 32 KiB.
     */
    private static final int UPGRADE_WINDOW_BYTES = 12 * 1_024;

    private final Connection connection;
    private final ChannelHandlerContext context;
    private final Consumer<Http2Stream> onSent;
    private final Set<Http2Stream> heldBack = new LinkedHashSet<>();
    private @Nullable ByteBuf buffer;
    private int bufferBytes = LEAST_BUFFER_BYTES;
    private boolean sentHeaders;
    private long connectionWindow = DEFAULT_WINDOW_SIZE;
    private long initialStreamWindow = DEFAULT_WINDOW_SIZE;
    private long withheldBytes;
    private boolean widened;

    /** {@code onSent} hears of each stream whose answer has all been written. */
    Http2Output(Connection connection, ChannelHandlerContext context, Consumer<Http2Stream> onSent) {
        this.connection = connection;
        this.context = context;
        this.onSent = onSent;
    }

    /** The buffer to add a frame to. It leaves at the end of this turn. */
    ByteBuf frames() {
        if (buffer != null && buffer.readableBytes() > FULL_BUFFER_BYTES) {
            connection.flush();
        }
        if (buffer == null) {
            buffer = context.alloc().ioBuffer(bufferBytes);
            connection.flushSoon();
        }
        return buffer;
    }

    /** Hands the frames to the channel, which is about to be flushed. */
    void write() {
        ByteBuf full = buffer;
        if (full != null) {
            buffer = null;
            bufferBytes = full.readableBytes() + LEAST_BUFFER_BYTES;
            context.write(full, connection.promiseFor(full.readableBytes()));
        }
    }

    void proceed(Http2Stream stream) {
        Frames.headers(frames(), stream.id, fields(HttpResponseStatus.CONTINUE.code()), false);
    }

    void answer(Http2Stream stream, Outbound answer) {
        Frames.headers(frames(), stream.id, fields(answer), stream.headOnly);
        if (stream.headOnly || send(stream, answer.body())) {
            onSent.accept(stream);
        } else if (context.channel().isOpen()) {
            stream.body = answer.body();
            heldBack.add(stream);
            connection.owe(answer.body().length);
        }
    }

    /** Call once the answer itself has been sent. */
    Stock stock(Outbound answer) {
        return new Stock(fields(answer.with(Header.REQUEST_ID, null)).encoded(), answer.body());
    }

    /** Whether the caller's windows have room for it on a new stream. */
    boolean fits(Stock stock) {
        return stock.body.length <= Math.min(connectionWindow, initialStreamWindow);
    }

    /** Sends the answer once more. Nothing is kept of the stream. */
    void repeat(Stock stock, int stream, CharSequence requestId) {
        ByteBuf out = frames();
        HeaderEncoder fields = connection.all().headerEncoder().begin(false).add(stock.fields);
        Frames.headers(out, stream, fields.add(Header.REQUEST_ID.http2, requestId), false);
        Frames.data(out, stream, stock.body, 0, stock.body.length);
        connectionWindow -= stock.body.length;
    }

    /** Gives up on the rest of the stream's body. */
    void forget(Http2Stream stream) {
        if (stream.body != null) {
            heldBack.remove(stream);
            connection.settle(stream.body.length);
            stream.body = null;
        }
    }

    void forgetAll() {
        List.copyOf(heldBack).forEach(this::forget);
    }

    void setInitialStreamWindow(int bytes) {
        initialStreamWindow = bytes;
        widened = true;
    }

    /** Uses only a part of the connection's window, until {@link #useWholeWindow}. */
    void holdBackForUpgrade() {
        withheldBytes = connectionWindow - UPGRADE_WINDOW_BYTES;
        connectionWindow = UPGRADE_WINDOW_BYTES;
    }

    void useWholeWindow() {
        widened |= withheldBytes > 0;
        connectionWindow += withheldBytes;
        withheldBytes = 0;
    }

    void widenConnection(int bytes) throws Http2Exception {
        connectionWindow += bytes;
        widened = true;
        if (connectionWindow > MAX_INITIAL_WINDOW_SIZE) {
            throw connectionError(Http2Error.FLOW_CONTROL_ERROR, "the window has grown too large");
        }
    }

    /** Returns whether the window is still within its limit. */
    boolean widen(Http2Stream stream, int bytes) {
        stream.grantedBytes += bytes;
        widened = true;
        return windowOf(stream) <= MAX_INITIAL_WINDOW_SIZE;
    }

    /** Call after each read, and not for each frame, which would let a few bytes cost a walk over all the streams. */
    void sendWhatNowFits() {
        if (widened && !heldBack.isEmpty()) {
            for (Http2Stream stream : List.copyOf(heldBack)) {
                if (stream.body != null && send(stream, stream.body)) {
                    onSent.accept(stream);
                }
            }
        }
        widened = false;
    }

    private HeaderEncoder fields(Outbound answer) {
        HeaderEncoder fields = fields(answer.status());
        answer.with(Header.DATE, connection.all().date());
        answer.forEachHeader(fields, (block, header, value) -> block.add(header.http2, value));
        return fields;
    }

    private HeaderEncoder fields(int status) {
        HeaderEncoder fields = connection.all().headerEncoder().begin(!sentHeaders);
        sentHeaders = true;
        return fields.add(STATUS, HttpResponseStatus.valueOf(status).codeAsText());
    }

    /** Returns whether all of the body has now been sent. */
    private boolean send(Http2Stream stream, byte[] body) {
        int left = body.length - stream.sentBytes;
        int bytes = Math.clamp(Math.min(connectionWindow, windowOf(stream)), 0, left);
        if (bytes > 0 || left == 0) {
            Frames.data(frames(), stream.id, body, stream.sentBytes, stream.sentBytes + bytes);
            stream.sentBytes += bytes;
            connectionWindow -= bytes;
        }
        return bytes == left;
    }

    private long windowOf(Http2Stream stream) {
        return initialStreamWindow + stream.grantedBytes - stream.sentBytes;
    }
}
