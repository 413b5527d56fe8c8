package dev.tallowpay.gateway.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.MAX_INITIAL_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import dev.tallowpay.gateway.http.Inbound.Defect;
import dev.tallowpay.gateway.http2.Frames;
import dev.tallowpay.gateway.http2.HeaderDecoder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The life of one HTTP/2 connection's streams, from a request's headers to its answer or a reset. */
final class Http2Requests {
    /** However short its fields, a request may keep its whole header block, and 8/5 of that in decoded text. */
    private static final int KEPT_PER_BLOCK_BYTE = 3;

    final Http2Output output;
    private final Connection connection;
    private final Http2Input input;
    private final Http2Streams streams = new Http2Streams();
    private final Http2Dismissals dismissals;
    private boolean decoding;

    /** The request that the handler is being given. */
    private @Nullable Inbound handing;

    private boolean fromDevice;

    /** The highest stream that we ended while its caller may still have been sending. */
    private int lastCutShort;

    Http2Requests(Connection connection, ChannelHandlerContext context, Http2Input input) {
        this.connection = connection;
        this.input = input;
        this.output = new Http2Output(connection, context, this::onAnswerSent);
        this.dismissals = new Http2Dismissals(output);
    }

    /** A {@link Dismissal} holds for the rest of one read. */
    void setDecoding(boolean on) {
        decoding = on;
        dismissals.endRead();
    }

    /** Whether all that waited on this connection is as little as one device sends. */
    void setFromDevice(boolean little) {
        fromDevice = little;
    }

    boolean none() {
        return streams.size() == 0;
    }

    void cutShort(int id) {
        lastCutShort = Math.max(lastCutShort, id);
    }

    void closeAll() {
        streams.snapshot().forEach(this::close);
    }

    /** Answers a request as an earlier one of this read was, if it can. If not, its block is still to be decoded. */
    boolean dismiss(int id, byte[] block, HeaderDecoder decoder, long arrivedAt) throws Http2Exception {
        if (dismissals.isEmpty()
                || connection.intake().abandonsRequest()
                || (fromDevice && connection.intake().overdue())
                || !dismissals.answer(id, block, decoder, arrivedAt)) {
            return false;
        }
        cutShort(id);
        return true;
    }

    /** A request's headers have come. */
    void start(int id, Http2Head head, int blockBytes, boolean last) {
        // Cancelling gains a flooder nothing, because a request is in progress until it is answered.
        int busy = Math.max(connection.inProgress(), streams.size());
        Inbound request = head.finish();
        connection.enrol(request);
        request.notReadyBefore(connection.intake().age().arrivedAt());
        request.setAlone(busy == 0 && input.holdsOneRequest());
        if ((connection.intake().abandonsRequest()
                        || (fromDevice && connection.intake().abandonsDevice(request)))
                && !connection.intake().spares(request)) {
            abandon(id, request);
        } else if (busy >= connection.all().limits().streams()) {
            reset(id, Http2Error.REFUSED_STREAM);
        } else {
            begin(open(id), head, request, blockBytes, last);
        }
    }

    /** Not with REFUSED_STREAM, which would invite every client library to send it again at once. */
    private void abandon(int id, Inbound request) {
        if (fromDevice && request.header(Header.PATIENCE_MS) != null) {
            // It keeps its own time, and a reset would only bring it back sooner.
            cutShort(id);
            return;
        }
        Duration delay =
                fromDevice ? connection.all().nextResetIn(connection.intake().waitedNanos()) : Duration.ZERO;
        if (delay.isZero()) {
            reset(id, Http2Error.CANCEL);
            return;
        }
        // Most callers time out and reset it themselves before then.
        Http2Stream stream = new Http2Stream(id, connection, this);
        streams.add(stream);
        connection.after(delay, () -> {
            if (!stream.closed) {
                reset(stream, Http2Error.CANCEL);
            }
        });
    }

    void serveWhole(int id, Inbound request) {
        Http2Stream stream = open(id);
        stream.requestEnded = true;
        serve(stream, request);
    }

    private Http2Stream open(int id) {
        Http2Stream stream = new Http2Stream(id, connection, this);
        streams.add(stream);
        connection.requestBegan();
        return stream;
    }

    private void begin(Http2Stream stream, Http2Head head, Inbound request, int blockBytes, boolean last) {
        request.keepsAlive(KEPT_PER_BLOCK_BYTE * blockBytes);
        stream.receiving = request;
        stream.receivingSinceSweep = connection.all().sweep();
        stream.declaredBodyBytes = head.declaredBodyBytes();
        connection.hold(request.heldBytes());
        if (head.expectsContinue() && !last && request.defect() == null) {
            output.proceed(stream);
        }
        advance(stream, last);
    }

    void onTrailers(int id, boolean last, boolean newest) throws Http2Exception {
        Http2Stream stream = streams.get(id);
        if (stream == null) {
            if (!mayBeOnItsWay(id)) {
                Http2Error error = newest ? Http2Error.STREAM_CLOSED : Http2Error.PROTOCOL_ERROR;
                throw connectionError(error, "stream %d cannot be opened any more", id);
            }
        } else if (stream.requestEnded) {
            reset(stream, Http2Error.STREAM_CLOSED);
        } else if (last) {
            advance(stream, true);
        } else {
            reset(stream, Http2Error.PROTOCOL_ERROR);
        }
    }

    /** Whether the caller can have sent a frame on this closed stream in good faith. */
    private boolean mayBeOnItsWay(int id) {
        return id <= lastCutShort || input.cancels(id);
    }

    void onData(int id, ByteBuf data, boolean last) {
        Http2Stream stream = streams.get(id);
        if (stream == null) {
            if (!mayBeOnItsWay(id)) {
                reset(id, Http2Error.STREAM_CLOSED);
            }
        } else if (stream.requestEnded) {
            reset(stream, Http2Error.STREAM_CLOSED);
        } else {
            Inbound request = stream.receiving;
            if (request != null) {
                int before = request.heldBytes();
                request.addContent(data);
                connection.hold(request.heldBytes() - before);
            }
            advance(stream, last);
        }
    }

    void onReset(int id) {
        Http2Stream stream = streams.get(id);
        if (stream != null) {
            close(stream);
        }
    }

    void onWindowUpdate(int id, int bytes) {
        Http2Stream stream = streams.get(id);
        if (stream != null && !output.widen(stream, bytes)) {
            reset(stream, Http2Error.FLOW_CONTROL_ERROR);
        }
    }

    void abandonFrom(long sweep) {
        for (Http2Stream stream : streams.snapshot()) {
            Inbound slow = stream.receiving;
            if (slow != null && stream.receivingSinceSweep <= sweep) {
                slow.spoil(Defect.TOO_SLOW);
                advance(stream, false);
            }
            if (stream.discarding && !stream.closed && stream.receivingSinceSweep <= sweep) {
                reset(stream, Http2Error.NO_ERROR);
            }
        }
    }

    /** Serves the request once it has ended, or is known to be no good. */
    private void advance(Http2Stream stream, boolean last) {
        stream.requestEnded = last;
        Inbound request = stream.receiving;
        if (last && stream.discarding) {
            close(stream);
        } else if (request != null && (last || request.defect() != null)) {
            stopReceiving(stream, request);
            request.notReadyBefore(connection.intake().age().arrivedAt());
            if (stream.declaredBodyBytes != Http2Stream.ANY_LENGTH
                    && stream.declaredBodyBytes != request.body().length) {
                request.spoil(Defect.MALFORMED);
            }
            serve(stream, request);
        }
    }

    private void stopReceiving(Http2Stream stream, Inbound request) {
        stream.receiving = null;
        connection.hold(-request.heldBytes());
    }

    private void serve(Http2Stream stream, Inbound request) {
        stream.headOnly = request.methodIs(HttpMethod.HEAD.name());
        request.cameOn(connection);
        stream.serving = request.cancellation();
        stream.malformed = request.defect() == Defect.MALFORMED;
        handing = request;
        connection.serve(request, stream);
        handing = null;
    }

    void respond(Http2Stream stream, Outbound answer) {
        stream.serving = null;
        connection.requestEnded();
        if (!stream.closed) {
            output.answer(stream, answer);
            Dismissal dismissal = answer.dismissal();
            if (dismissal != null && decoding && handing != null && !stream.headOnly) {
                dismissals.add(handing, answer, dismissal);
            }
        }
    }

    private void onAnswerSent(Http2Stream stream) {
        if (stream.malformed) {
            // RFC 9113, 8.1.1, asks for the reset, and allows the answer that explains it.
            reset(stream, Http2Error.PROTOCOL_ERROR);
        } else if (stream.requestEnded) {
            close(stream);
        } else {
            // A reset would spare the caller the rest, but Java 17's client loses the answer to one.
            stream.discarding = true;
            Frames.windowUpdate(output.frames(), stream.id, MAX_INITIAL_WINDOW_SIZE - DEFAULT_WINDOW_SIZE);
        }
    }

    private void reset(Http2Stream stream, Http2Error error) {
        reset(stream.id, error);
        close(stream);
    }

    private void reset(int id, Http2Error error) {
        Frames.reset(output.frames(), id, error);
        cutShort(id);
    }

    private void close(Http2Stream stream) {
        stream.closed = true;
        streams.remove(stream);
        output.forget(stream);
        Inbound unfinished = stream.receiving;
        if (unfinished != null) {
            stopReceiving(stream, unfinished);
            connection.requestEnded();
        }
        cancel(stream);
        if (none()) {
            // A session that is closing waits for this.
            connection.flushSoon();
        }
    }

    void forEachServed(Consumer<Cancellation> action) {
        for (Http2Stream stream : streams.snapshot()) {
            if (stream.serving != null) {
                action.accept(stream.serving);
            }
        }
    }

    private void cancel(Http2Stream stream) {
        if (stream.serving != null) {
            connection.all().handler().cancel(stream.serving);
        }
    }
}
