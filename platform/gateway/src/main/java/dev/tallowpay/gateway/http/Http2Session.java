package dev.tallowpay.gateway.http;

import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static java.util.Objects.requireNonNull;

import dev.tallowpay.gateway.http.Inbound.Defect;
import dev.tallowpay.gateway.http2.FrameReader;
import dev.tallowpay.gateway.http2.Frames;
import dev.tallowpay.gateway.http2.HeaderDecoder;
import dev.tallowpay.overload.RetryPlan;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The server's side of HTTP/2 (RFC 9113), straight from frames to requests. */
final class Http2Session extends ChannelInboundHandlerAdapter implements Session, FrameReader.Listener {
    /**
     * Wide enough that a caller's bodies wait in our socket, where we know their age, and not in the caller. A stream's
     * own window starts out larger than any body that we take, and is never widened.
     */
    private static final int CONNECTION_WINDOW_BYTES = 8 << 20;

    /** However short its fields, a request may keep its whole header block, and 8/5 of that in decoded text. */
    private static final int KEPT_PER_BLOCK_BYTE = 3;

    private static final long CLOSE_PING = 0;
    private static final long WATCH_PING = -1;

    private final Connection connection;
    private final Http2Input input;
    private final HeaderDecoder headers = new HeaderDecoder();
    private final LinkWatch link;
    private final Http2Streams streams = new Http2Streams();
    private @Nullable ChannelHandlerContext context;
    private @Nullable Http2Output output;
    private Http2Output.@Nullable Stock dismissed;
    private int lastStreamId;

    /** The highest stream that we ended while its caller may still have been sending. */
    private int lastCutShort;

    private int windowUsedBytes;
    private boolean closeAnnounced;
    private boolean closing;
    private boolean failed;
    private boolean decoding;
    private long backlogPing;
    private long backlogPingAt;

    Http2Session(Connection connection) {
        this.connection = connection;
        this.input = new Http2Input(connection);
        this.link = new LinkWatch(
                connection::now,
                connection::after,
                () -> ping(WATCH_PING),
                connection::delivery,
                connection::reportAlive);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
        output = new Http2Output(connection, added, this::onAnswerSent);
        Http2Settings ours = new Http2Settings()
                .maxConcurrentStreams(connection.all().limits().streams())
                .maxHeaderListSize(FrameReader.MAX_HEADER_BLOCK_BYTES);
        Frames.settings(output().frames(), ours);
        Frames.windowUpdate(output().frames(), CONNECTION_WINDOW_BYTES);
    }

    /** The HTTP/1.1 request that asked for this session is answered on its first stream. */
    void serveUpgradeRequest(Http2Settings settings, Inbound request) {
        apply(settings);
        lastStreamId = Http2CodecUtil.HTTP_UPGRADE_STREAM_ID;
        Http2Stream stream = open(lastStreamId);
        stream.requestEnded = true;
        serve(stream, request);
    }

    /**
     * After a pause or a cut, more old requests may wait in the caller's socket. The caller's reply to a PING queues
     * behind them all, and so marks exactly where they end.
     */
    @Override
    public void onInput(int bytes) {
        long now = connection.now();
        OptionalLong cutAt = link.onInput(now);
        if (cutAt.isPresent() || connection.inputWaited()) {
            InputAge age = connection.age();
            cutAt.ifPresentOrElse(age::pinAtCut, () -> age.pin(age.arrivedAt()));
            backlogPingAt = now;
            backlogPing = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
            ping(backlogPing);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext unused, Object bytes) {
        input.add(context().alloc(), (ByteBuf) bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext unused) {
        if (failed) {
            input.discard();
        } else if (!connection.reading()) {
            try {
                decoding = true;
                input.decode(this);
                decoding = false;
                dismissed = null;
                output().sendWhatNowFits();
                connection.giveWay();
            } catch (Http2Exception broken) {
                failed = true;
                Frames.goAway(output().frames(), lastStreamId, broken.error());
                connection.flush();
                connection.abort();
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext unused) {
        input.discard();
        streams.snapshot().forEach(this::close);
    }

    @Override
    public void onHeaders(int id, byte[] block, boolean last) throws Http2Exception {
        if (id % 2 == 0) {
            throw connectionError(Http2Error.PROTOCOL_ERROR, "a caller's streams have odd numbers");
        }
        if (id <= lastStreamId) {
            headers.skip(block);
            onTrailers(id, last);
            return;
        }
        lastStreamId = id;
        link.onRequest();
        // Cancelling gains a flooder nothing, because a request is in progress until it is answered.
        int busy = Math.max(connection.inProgress(), streams.size());
        if (input.cancels(id)) {
            headers.skip(block);
        } else if (closing) {
            headers.skip(block);
            lastCutShort = id;
        } else {
            Http2Head head = new Http2Head(connection.age().arrivedAt());
            headers.decode(block, head);
            Inbound request = head.finish();
            if (connection.abandonsRequest() && !connection.spares(request)) {
                // Not REFUSED_STREAM, which would invite every client library to send it again at once.
                reset(id, Http2Error.CANCEL);
            } else if (busy >= connection.all().limits().streams()) {
                reset(id, Http2Error.REFUSED_STREAM);
            } else if (dismissed == null || !output().repeat(dismissed, id, request)) {
                begin(open(id), head, request, block.length, last);
            } else {
                lastCutShort = id;
            }
        }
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
            output().proceed(stream);
        }
        advance(stream, last);
    }

    private void onTrailers(int id, boolean last) throws Http2Exception {
        Http2Stream stream = streams.get(id);
        if (stream == null) {
            if (!mayBeOnItsWay(id)) {
                Http2Error error = id == lastStreamId ? Http2Error.STREAM_CLOSED : Http2Error.PROTOCOL_ERROR;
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

    @Override
    public void onData(int id, ByteBuf data, int windowBytes, boolean last) throws Http2Exception {
        windowUsedBytes += windowBytes;
        if (windowUsedBytes > CONNECTION_WINDOW_BYTES / 2) {
            Frames.windowUpdate(output().frames(), windowUsedBytes);
            windowUsedBytes = 0;
        }
        Http2Stream stream = find(id);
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

    /** Serves the request once it has ended, or is known to be no good. */
    private void advance(Http2Stream stream, boolean last) {
        stream.requestEnded = last;
        Inbound request = stream.receiving;
        if (request != null && (last || request.defect() != null)) {
            stopReceiving(stream, request);
            request.notReadyBefore(connection.age().arrivedAt());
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
        stream.serving = request.cancellation();
        stream.malformed = request.defect() == Defect.MALFORMED;
        connection.all().handler().handle(request, stream);
    }

    void respond(Http2Stream stream, Outbound answer) {
        stream.serving = null;
        connection.requestEnded();
        if (!stream.closed) {
            output().answer(stream, answer);
            Dismissal dismissal = answer.dismissal();
            if (dismissal != null && decoding) {
                dismissed = output().stock(answer, dismissal);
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
            reset(stream, Http2Error.NO_ERROR);
        }
    }

    private void reset(Http2Stream stream, Http2Error error) {
        reset(stream.id, error);
        close(stream);
    }

    private void reset(int id, Http2Error error) {
        Frames.reset(output().frames(), id, error);
        lastCutShort = Math.max(lastCutShort, id);
    }

    private void close(Http2Stream stream) {
        stream.closed = true;
        streams.remove(stream);
        output().forget(stream);
        Inbound unfinished = stream.receiving;
        if (unfinished != null) {
            stopReceiving(stream, unfinished);
            connection.requestEnded();
        }
        cancel(stream);
        if (closing) {
            connection.flushSoon();
        }
    }

    @Override
    public void cancelRequests() {
        streams.snapshot().forEach(this::cancel);
    }

    private void cancel(Http2Stream stream) {
        if (stream.serving != null) {
            connection.all().handler().cancel(stream.serving);
        }
    }

    /** Null if the stream has been closed. */
    private @Nullable Http2Stream find(int id) throws Http2Exception {
        if (id > lastStreamId || id % 2 == 0) {
            throw connectionError(Http2Error.PROTOCOL_ERROR, "stream %d has not been opened", id);
        }
        return streams.get(id);
    }

    @Override
    public void onReset(int id) throws Http2Exception {
        input.passedReset(id);
        Http2Stream stream = find(id);
        if (stream != null) {
            close(stream);
        }
    }

    @Override
    public void onWindowUpdate(int id, int bytes) throws Http2Exception {
        Http2Stream stream = id == 0 ? null : find(id);
        if (id == 0) {
            output().widenConnection(bytes);
        } else if (stream != null && !output().widen(stream, bytes)) {
            reset(stream, Http2Error.FLOW_CONTROL_ERROR);
        }
    }

    @Override
    public void onSettings(Http2Settings settings) {
        apply(settings);
        if (settings.containsKey(RetryPlan.ROOM_SETTING)) {
            connection
                    .all()
                    .handler()
                    .promiseRoom(connection.source(), room -> connection.execute(() -> welcome(room)));
        } else {
            Frames.settingsAck(output().frames());
        }
    }

    private void welcome(boolean room) {
        Http2Settings answer = new Http2Settings();
        answer.put(RetryPlan.ROOM_SETTING, Long.valueOf(room ? 1 : 0));
        Frames.settings(output().frames(), answer);
        Frames.settingsAck(output().frames());
    }

    /** We never push, index a header, or send more than the least that a caller must take in a frame. */
    private void apply(Http2Settings settings) {
        Integer window = settings.initialWindowSize();
        if (window != null) {
            output().setInitialStreamWindow(window);
        }
    }

    @Override
    public void onPing(long data, boolean ack) {
        if (!ack) {
            Frames.ping(output().frames(), true, data);
        } else if (data == CLOSE_PING && closeAnnounced) {
            closeWhenAnswered();
        } else if (data == backlogPing && connection.age().pinned()) {
            connection.age().unpin(backlogPingAt);
        }
    }

    /** It speaks of the streams that we opened, and we open none. */
    @Override
    public void onGoAway(int lastStream) {}

    @Override
    public void abandonRequestsFrom(long sweep) {
        for (Http2Stream stream : streams.snapshot()) {
            Inbound slow = stream.receiving;
            if (slow != null && stream.receivingSinceSweep <= sweep) {
                slow.spoil(Defect.TOO_SLOW);
                advance(stream, false);
            }
        }
    }

    /** A first GOAWAY that rejects nothing. The reply to the PING shows that the caller has seen it. */
    @Override
    public void announceClose() {
        if (!closeAnnounced && !closing) {
            closeAnnounced = true;
            Frames.goAway(output().frames(), Integer.MAX_VALUE, Http2Error.NO_ERROR);
            ping(CLOSE_PING);
        }
    }

    @Override
    public void closeWhenAnswered() {
        if (!closing) {
            closing = true;
            Frames.goAway(output().frames(), lastStreamId, Http2Error.NO_ERROR);
        }
    }

    @Override
    public void beforeFlush() {
        output().write();
        if (closing && streams.size() == 0) {
            connection.closeWhenWritten(context());
        }
    }

    private void ping(long data) {
        Frames.ping(output().frames(), false, data);
    }

    private Http2Output output() {
        return requireNonNull(output);
    }

    private ChannelHandlerContext context() {
        return requireNonNull(context);
    }
}
