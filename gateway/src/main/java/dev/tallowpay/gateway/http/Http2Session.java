package dev.tallowpay.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.gateway.http.Inbound.Defect;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection.PropertyKey;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;

/** HTTP/2, straight from frames to requests. */
final class Http2Session extends Http2EventAdapter implements Session {
    /** Wide enough that a caller's bodies wait in our socket, where we know their age, and not in the caller. */
    private static final int CONNECTION_WINDOW_BYTES = 8 << 20;

    private static final long CLOSE_PING = 0;
    private static final long WATCH_PING = -1;

    /** A request whose body has not all come. */
    private record Receiving(Inbound request, long sinceSweep) {}

    private final Connection connection;
    private final Http2Codec codec;
    private final LinkWatch link;
    private final PropertyKey receivingKey;
    private int lastStreamId;
    private int receiving;
    private boolean windowOpened;
    private boolean closeAnnounced;
    private boolean closing;
    private long backlogPing;
    private long backlogPingAt;

    Http2Session(Connection connection) {
        this.connection = connection;
        this.codec = Http2Codec.of(this, connection.all().limits().streams());
        this.link = new LinkWatch(connection.all().loop(), () -> ping(WATCH_PING), connection::delivery);
        this.receivingKey = codec.connection().newKey();
        codec.connection().addListener(this);
    }

    Http2Codec codec() {
        return codec;
    }

    /** The HTTP/1.1 request that asked for this session is answered on its first stream. */
    void serveUpgradeRequest(Inbound request) {
        connection.requestBegan();
        serve(codec.connection().stream(Http2CodecUtil.HTTP_UPGRADE_STREAM_ID), request);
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
            connection.age().pin(cutAt.orElse(connection.age().arrivedAt()));
            backlogPingAt = now;
            backlogPing = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
            ping(backlogPing);
        }
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long data) {
        if (data == CLOSE_PING && closeAnnounced) {
            closeWhenAnswered();
        } else if (data == backlogPing && connection.age().pinned()) {
            connection.age().unpin(backlogPingAt);
        }
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
        if (!windowOpened) {
            windowOpened = true;
            codec.decoder()
                    .flowController()
                    .incrementWindowSize(codec.connection().connectionStream(), CONNECTION_WINDOW_BYTES);
        }
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int dependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endOfStream)
            throws Http2Exception {
        Http2Stream stream = codec.connection().stream(streamId);
        // Trailers. Netty's isTrailersReceived cannot tell: it is also true of a request without a body.
        if (streamId <= lastStreamId) {
            if (stream.getProperty(receivingKey) != null) {
                serve(stream, stopReceiving(stream));
            }
            return;
        }
        lastStreamId = streamId;
        link.onRequest();
        if (connection.shedStaleBacklog()) {
            return;
        }
        if (connection.inProgress() >= connection.all().limits().streams()) {
            throw Http2Exception.streamError(streamId, Http2Error.REFUSED_STREAM, "too many requests in progress");
        }
        Inbound request = inbound(headers);
        connection.requestBegan();
        if (endOfStream || request.defect() != null) {
            serve(stream, request);
            return;
        }
        stream.setProperty(receivingKey, new Receiving(request, connection.all().sweep()));
        receiving++;
        connection.hold(request.heldBytes());
        if (headers.contains(HttpHeaderNames.EXPECT, "100-continue", true)) {
            Http2Headers proceed = ReadOnlyHttp2Headers.serverHeaders(false, HttpResponseStatus.CONTINUE.codeAsText());
            codec.encoder().writeHeaders(context, streamId, proceed, 0, false, context.newPromise());
        }
    }

    private Inbound inbound(Http2Headers headers) {
        CharSequence method = headers.method();
        CharSequence path = headers.path();
        Inbound request = new Inbound(
                method == null ? "" : method,
                path == null ? "" : path,
                connection.age().arrivedAt());
        if (method == null || path == null) {
            request.spoil(Defect.MALFORMED);
        }
        for (Map.Entry<CharSequence, CharSequence> header : headers) {
            request.addHeader(header.getKey(), header.getValue());
        }
        return request;
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
        Http2Stream stream = codec.connection().stream(streamId);
        Receiving partial = stream.getProperty(receivingKey);
        if (partial != null) {
            Inbound request = partial.request();
            int before = request.heldBytes();
            request.addContent(data);
            connection.hold(request.heldBytes() - before);
            if (endOfStream || request.defect() != null) {
                serve(stream, stopReceiving(stream));
            }
        }
        return data.readableBytes() + padding;
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
        if (stream.getProperty(receivingKey) != null) {
            stopReceiving(stream);
            connection.requestEnded();
        }
    }

    private Inbound stopReceiving(Http2Stream stream) {
        Receiving partial = requireNonNull(stream.removeProperty(receivingKey));
        receiving--;
        connection.hold(-partial.request().heldBytes());
        return partial.request();
    }

    private void serve(Http2Stream stream, Inbound request) {
        boolean headOnly = request.methodIs(HttpMethod.HEAD.asciiName());
        boolean whole = request.defect() == null;
        connection.handle(request, answer -> {
            connection.requestEnded();
            if (stream.state().localSideOpen() && !stream.isResetSent()) {
                respond(stream, answer, headOnly, whole);
            }
        });
    }

    private void respond(Http2Stream stream, Outbound answer, boolean headOnly, boolean whole) {
        ChannelHandlerContext context = codec.context();
        ChannelPromise written = connection.promiseFor(answer);
        if (!whole) {
            written.addListener(_ -> stopSender(stream));
        }
        if (headOnly) {
            codec.encoder().writeHeaders(context, stream.id(), headersOf(answer), 0, true, written);
        } else {
            codec.encoder().writeHeaders(context, stream.id(), headersOf(answer), 0, false, context.newPromise());
            codec.encoder().writeData(context, stream.id(), Unpooled.wrappedBuffer(answer.body()), 0, true, written);
        }
    }

    /** Frees the stream of a request that was answered before it had all come. */
    private void stopSender(Http2Stream stream) {
        if (stream.state().remoteSideOpen()) {
            ChannelHandlerContext context = codec.context();
            codec.resetStream(context, stream.id(), Http2Error.NO_ERROR.code(), context.newPromise());
            connection.flushSoon();
        }
    }

    private static Http2Headers headersOf(Outbound answer) {
        AsciiString[] pairs = new AsciiString[2 * Header.ALL.length];
        int length = 0;
        for (Header header : Header.ALL) {
            CharSequence value = answer.header(header);
            if (value != null) {
                pairs[length++] = header.lowerCase;
                pairs[length++] = AsciiString.of(value);
            }
        }
        AsciiString status = HttpResponseStatus.valueOf(answer.status()).codeAsText();
        return ReadOnlyHttp2Headers.serverHeaders(false, status, Arrays.copyOf(pairs, length));
    }

    @Override
    public void abandonRequestsFrom(long sweep) {
        if (receiving == 0) {
            return;
        }
        List<Http2Stream> slow = new ArrayList<>();
        try {
            codec.connection().forEachActiveStream(stream -> {
                Receiving partial = stream.getProperty(receivingKey);
                if (partial != null && partial.sinceSweep() <= sweep) {
                    slow.add(stream);
                }
                return true;
            });
        } catch (Http2Exception e) {
            throw new IllegalStateException("the visitor throws nothing", e);
        }
        for (Http2Stream stream : slow) {
            Inbound request = stopReceiving(stream);
            request.spoil(Defect.TOO_SLOW);
            serve(stream, request);
        }
    }

    /** A first GOAWAY that rejects nothing. The reply to the PING shows that the caller has seen it. */
    @Override
    public void announceClose() {
        if (!closeAnnounced && !closing) {
            closeAnnounced = true;
            goAway(Integer.MAX_VALUE);
            ping(CLOSE_PING);
        }
    }

    @Override
    public void closeWhenAnswered() {
        if (!closing) {
            closing = true;
            goAway(codec.connection().remote().lastStreamCreated());
            codec.context().channel().close();
        }
    }

    private void goAway(int lastServed) {
        ChannelHandlerContext context = codec.context();
        codec.goAway(context, lastServed, Http2Error.NO_ERROR.code(), Unpooled.EMPTY_BUFFER, context.newPromise());
        connection.flushSoon();
    }

    private void ping(long data) {
        codec.encoder().writePing(codec.context(), false, data, codec.context().newPromise());
        connection.flushSoon();
    }
}
