package dev.tallowpay.gateway.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.util.Objects.requireNonNull;

import dev.tallowpay.gateway.http.Inbound.Defect;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1. Pipelined requests run one at a time, so each sees the effect of those before it. */
final class Http1Session extends SimpleChannelInboundHandler<HttpObject> implements Session {

    private static final long NEVER = Long.MAX_VALUE;

    private record Received(HttpRequest head, Inbound request) {}

    private final Connection connection;
    private final Http1Decoder decoder = new Http1Decoder();
    private final Http1Encoder encoder = new Http1Encoder();
    private final CombinedChannelDuplexHandler<?, ?> codec = new CombinedChannelDuplexHandler<>(decoder, encoder);
    private final ArrayDeque<Received> waiting = new ArrayDeque<>();
    private @Nullable ChannelHandlerContext context;

    private @Nullable Received receiving;
    private long receivingSince = NEVER;
    private boolean owesContinue;
    private @Nullable Cancellation handling;
    private boolean advancing;
    private boolean closeAnnounced;
    private boolean takesNoMore;
    private boolean sawLastRequest;
    private boolean sentLastAnswer;
    private int waitedBytes;
    private long pinnedAt;

    Http1Session(Connection connection) {
        this.connection = connection;
    }

    ChannelHandler codec() {
        return codec;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    @Override
    public void onInput(int bytes) {
        receivingSince = Math.min(receivingSince, connection.all().sweep());
        InputAge age = connection.intake().age();
        long backlogNanos = connection.all().limits().backlog().toNanos();
        if (age.pinned() && age.seenEmpty() && connection.now() - pinnedAt > backlogNanos) {
            age.unpin(pinnedAt);
        }
        waitedBytes = connection.intake().inputWaited() ? waitedBytes + bytes : 0;
        if (waitedBytes >= HeldBack.MAY_FILL_WINDOW_BYTES) {
            age.pin(age.arrivedAt());
            pinnedAt = connection.now();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext unused, HttpObject part) {
        if (sawLastRequest) {
            return;
        }
        if (part instanceof HttpRequest head) {
            decoder.headTaken();
            if (takesNoMore) {
                sawLastRequest = true;
                return;
            }
            Inbound request = Http1Head.read(head, connection.intake().age().arrivedAt());
            request.cameOn(connection);
            request.keySentAs(decoder.paddedKey());
            if (connection.idle()
                    && connection.intake().abandonsRequest()
                    && !connection.intake().spares(request)) {
                // HTTP/1.1 has no other way to end a request, and no earlier one is in progress here.
                sawLastRequest = true;
                connection.abort();
                return;
            }
            begin(head, request);
        }
        Received current = receiving;
        if (current == null) {
            return;
        }
        Inbound request = current.request();
        if (part.decoderResult().isFailure()) {
            request.spoil(Defect.MALFORMED);
        } else if (part instanceof HttpContent content) {
            int before = request.heldBytes();
            request.addContent(content.content());
            connection.hold(request.heldBytes() - before);
        } else if (HttpUtil.getContentLength(current.head(), 0L) > HttpLimits.BODY_BYTES) {
            request.spoil(Defect.BODY_TOO_LARGE);
        }
        if (part instanceof LastHttpContent || request.defect() != null) {
            complete(current);
        } else if (owesContinue) {
            advance();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext unused) {
        if (decoder.holdsPart()) {
            receivingSince = Math.min(receivingSince, connection.all().sweep());
        }
        // A caller who always has a request on its way would otherwise never be told.
        takesNoMore |= closeAnnounced && connection.inProgress() > 0;
    }

    private void begin(HttpRequest head, Inbound request) {
        receiving = new Received(head, request);
        receivingSince = Math.min(receivingSince, connection.all().sweep());
        owesContinue = HttpUtil.is100ContinueExpected(head);
        connection.requestBegan();
        connection.enrol(request);
        if (!request.proxied()) {
            connection.watchWhenQuiet();
        }
        connection.hold(request.heldBytes());
    }

    private void complete(Received received) {
        receiving = null;
        receivingSince = NEVER;
        owesContinue = false;
        received.request().notReadyBefore(connection.intake().age().arrivedAt());
        // After a defect there is no telling where the next request begins.
        sawLastRequest = received.request().defect() != null || !HttpUtil.isKeepAlive(received.head());
        boolean alone = handling == null && waiting.isEmpty() && !sawLastRequest && !closeAnnounced;
        Http2Settings upgrade = alone ? Http2Upgrade.askedBy(context(), received.head()) : null;
        if (upgrade != null) {
            release(received);
            Http2Upgrade.accept(context(), codec, connection).serveUpgradeRequest(upgrade, received.request());
            return;
        }
        waiting.add(received);
        advance();
    }

    /** Starts waiting requests for as long as each is answered at once and the caller reads the answers. */
    private void advance() {
        if (advancing) {
            return;
        }
        advancing = true;
        while (handling == null && !waiting.isEmpty() && context().channel().isWritable()) {
            Received next = waiting.remove();
            nextIsNotReadyBefore(next.request().readyAt());
            // Nothing more is kept of a request, which may now wait for many seconds.
            handling = next.request().cancellation();
            boolean keptAliveByDefault = next.head().protocolVersion().isKeepAliveDefault();
            boolean headOnly = next.head().method().equals(HttpMethod.HEAD);
            connection.hold(-next.request().heldBytes());
            connection.serve(next.request(), new Responder(connection) {
                @Override
                void send(Outbound answer) {
                    respond(answer, keptAliveByDefault, headOnly);
                }
            });
        }
        advancing = false;
        if (owesContinue && handling == null && waiting.isEmpty()) {
            owesContinue = false;
            context().writeAndFlush(new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        connection.intake().setReading(waiting.size() < HttpLimits.PIPELINE);
    }

    private void respond(Outbound answer, boolean keptAliveByDefault, boolean headOnly) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HTTP_1_1,
                HttpResponseStatus.valueOf(answer.status()),
                headOnly ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(answer.body()));
        answer.with(Header.DATE, connection.all().date());
        answer.forEachHeader(response.headers(), (lines, header, value) -> lines.add(header.spelling, value));
        response.headers().addInt("Content-Length", answer.body().length);
        ChannelPromise written = connection.promiseFor(answer.body().length);
        if (waiting.isEmpty() && receiving == null && (sawLastRequest || closeAnnounced)) {
            sawLastRequest = true;
            sentLastAnswer = true;
            response.headers().add("Connection", HttpHeaderValues.CLOSE);
            written.addListener(_ -> connection.closeWhenDelivered());
        } else if (!keptAliveByDefault) {
            response.headers().add("Connection", HttpHeaderValues.KEEP_ALIVE);
        }
        context().write(response, written);
        connection.flushSoon();
        connection.requestEnded();
        handling = null;
        if (!advancing && !waiting.isEmpty()) {
            nextIsNotReadyBefore(connection.all().horizon().nanos());
            // Whoever has just answered may be in the middle of its own work, and must not be entered again.
            connection.all().loop().execute(() -> connection.execute(this::advance));
        } else {
            advance();
        }
    }

    private void nextIsNotReadyBefore(long moment) {
        if (!waiting.isEmpty()) {
            waiting.element().request().notReadyBefore(moment);
        }
    }

    private void release(Received received) {
        connection.hold(-received.request().heldBytes());
        connection.requestEnded();
    }

    @Override
    public void abandonRequestsFrom(long sweep) {
        if (!waiting.isEmpty() || handling != null) {
            // We are the ones who keep the caller waiting.
            receivingSince = receiving == null && !decoder.holdsPart()
                    ? NEVER
                    : connection.all().sweep();
        } else if (receivingSince <= sweep && !sentLastAnswer) {
            Received slow = receiving;
            if (slow != null) {
                slow.request().spoil(Defect.TOO_SLOW);
                complete(slow);
            } else if (connection.idle()) {
                connection.all().drop(connection, Connections.Drop.IDLE);
            }
        }
    }

    @Override
    public void forEachOpenRequest(Consumer<Cancellation> action) {
        waiting.forEach(next -> action.accept(next.request().cancellation()));
        if (handling != null) {
            action.accept(handling);
        }
    }

    @Override
    public void knock() {
        if (handling != null) {
            context().pipeline().context(codec).writeAndFlush(encoder.takeByteAhead(), connection.promiseFor(1));
        }
    }

    @Override
    public void announceClose() {
        closeAnnounced = true;
    }

    @Override
    public void closeWhenAnswered() {
        closeAnnounced = true;
        if (connection.inProgress() == 0) {
            connection.closeWhenDelivered();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext unused) {
        advance();
    }

    @Override
    public void channelInactive(ChannelHandlerContext unused) {
        sawLastRequest = true;
        waiting.forEach(this::release);
        waiting.clear();
        if (receiving != null) {
            release(receiving);
            receiving = null;
        }
        forEachOpenRequest(connection.all().handler()::cancel);
    }

    private ChannelHandlerContext context() {
        return requireNonNull(context);
    }
}
