package dev.tallowpay.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallowpay.client.connection.Connection;
import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.client.connection.Welcome;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2PingFrame;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2SettingsAckFrame;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** HTTP/2, or HTTP/1.1 to a peer that has nothing else. It sends nothing again by itself. Used on its client's loop. */
public final class HttpConnection extends Connection {
    private static final int LONGEST_ANSWER_BYTES = 64 << 20;

    /** A gateway closes an idle connection sooner. This ends those whose peer is gone, or never would. */
    private static final int HTTP2_IDLE_SECONDS = 150;

    /** Sooner than proxies close theirs, which in HTTP/1.1 leaves the next request in doubt. */
    private static final int HTTP1_IDLE_SECONDS = 30;

    /** Each stream's; Netty makes the connection's twice that. So no small answer waits for the window behind large ones. */
    private static final int WINDOW_BYTES = 16 << 20;

    private static final int LAST_STREAM = 1 << 30;

    private final Endpoint endpoint;
    private final Questions questions = new Questions();
    private @Nullable Channel channel;
    private @Nullable Http2Connection http2;
    private @Nullable Throwable failure;
    private int underWay;
    private boolean leaving;
    private boolean proxied;

    /** The {@link Endpoint#turn} of the address that is dialed. */
    private int turn;

    HttpConnection(int gateway, Endpoint endpoint) {
        super(gateway);
        this.endpoint = endpoint;
        this.turn = endpoint.turn;
    }

    /** Why the dial failed. */
    public String failure() {
        return failure == null ? "the handshake was not answered" : failure.toString();
    }

    /**
     * From now on the request counts as sent, whatever happens. Failing the result cancels it.
     *
     * @param longPoll whether it asks to be held, so that only its timeout is a sign of silence
     */
    public CompletableFuture<Answer> send(
            String method, String path, Map<String, String> headers, String body, boolean longPoll) {
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(method),
                endpoint.target(path, proxied),
                Unpooled.wrappedBuffer(body.getBytes(UTF_8)));
        request.headers().set(HttpHeaderNames.HOST, endpoint.authority());
        headers.forEach(request.headers()::set);
        if (!method.equals("GET")) {
            HttpUtil.setContentLength(request, request.content().readableBytes());
        }
        sent();
        if (http2 == null && !longPoll) {
            onlyAnAnswerTells();
        }
        var reader = new AnswerReader();
        Channel carrier = http2 == null ? channel() : openStream();
        carrier.pipeline().addLast(reader);
        underWay++;
        reader.answer.whenComplete((answer, lost) -> {
            underWay--;
            if (lost instanceof TimeoutException && http2 == null && longPoll) {
                onlyAnAnswerTells();
            }
            if (lost instanceof TimeoutException && http2 != null) {
                sendLater(carrier::close);
            } else if (lost != null) {
                carrier.close();
            } else if (http2 == null && carrier.isOpen()) {
                carrier.pipeline().remove(reader);
            }
            if (leaving) {
                closeWhenIdle();
            }
        });
        carrier.writeAndFlush(request).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
        return reader.answer;
    }

    /** The result has no timeout of its own. */
    public CompletableFuture<Welcome> askForRoom() {
        if (http2 == null) {
            return CompletableFuture.completedFuture(Welcome.UNSAID);
        }
        var reply = new CompletableFuture<Welcome>();
        channel().writeAndFlush(questions.ask(reply));
        asked();
        return reply;
    }

    private Channel openStream() {
        // On the loop, Netty opens it before it returns.
        Channel stream =
                requireNonNull(new Http2StreamChannelBootstrap(channel()).open().getNow());
        stream.pipeline()
                .addLast(new Http2StreamFrameToHttpObjectCodec(false), new HttpObjectAggregator(LONGEST_ANSWER_BYTES));
        return stream;
    }

    @Override
    protected int capacity() {
        if (dialing()) {
            return endpoint.http1 ? 1 : Integer.MAX_VALUE;
        }
        if (leaving || !channel().isActive()) {
            return 0;
        }
        if (http2 == null) {
            return 1;
        }
        boolean spent = http2.goAwayReceived() || http2.local().lastStreamCreated() > LAST_STREAM;
        return spent ? 0 : http2.local().maxActiveStreams();
    }

    @Override
    protected int underWay() {
        return underWay;
    }

    @Override
    protected boolean ping() {
        if (http2 != null) {
            channel().writeAndFlush(new DefaultHttp2PingFrame(0));
        }
        return http2 != null;
    }

    @Override
    protected void askForNews(int gatewayName) {
        channel().writeAndFlush(questions.askForNews(gatewayName));
    }

    @Override
    protected void closeWhenIdle() {
        leaving = true;
        if (underWay == 0) {
            close();
        }
    }

    @Override
    protected void close() {
        end(Dial.TIMED_OUT);
    }

    void dialsOn(Channel socket) {
        channel = socket;
        if (leaving) {
            socket.close();
        }
    }

    int turn() {
        return turn;
    }

    void passToNextAddress() {
        endpoint.turn = ++turn;
    }

    void fail(Dial how, Throwable why) {
        failure = why;
        end(how);
    }

    private void end(Dial how) {
        leaving = true;
        if (dialing()) {
            passToNextAddress();
        }
        dialed(how);
        if (channel != null) {
            channel.close();
        }
    }

    void speakHttp1(boolean toProxy) {
        endpoint.http1 = true;
        proxied = toProxy;
        channel()
                .pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, HTTP1_IDLE_SECONDS),
                        new HttpClientCodec(),
                        new HttpObjectAggregator(LONGEST_ANSWER_BYTES),
                        new Events(null));
        dialed(Dial.OPENED);
    }

    /** It is open once the peer's settings have come. {@code redial} is run if something else does. */
    void speakHttp2(@Nullable Runnable redial) {
        Http2FrameCodec codec = Http2FrameCodecBuilder.forClient()
                .initialSettings(
                        Http2Settings.defaultSettings().pushEnabled(false).initialWindowSize(WINDOW_BYTES))
                // The peer's 431 says more than a write that fails.
                .encoderIgnoreMaxHeaderListSize(true)
                .autoAckSettingsFrame(false)
                .gracefulShutdownTimeoutMillis(0)
                .build();
        http2 = codec.connection();
        endpoint.http1 = false;
        channel()
                .pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, HTTP2_IDLE_SECONDS),
                        codec,
                        new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()),
                        new Events(redial));
    }

    private void acknowledge(Http2SettingsFrame theirs) {
        Runnable ack = () -> channel().writeAndFlush(Http2SettingsAckFrame.INSTANCE);
        if (Questions.isAnswer(theirs)) {
            sendLater(ack);
        } else {
            ack.run();
        }
    }

    private Channel channel() {
        return requireNonNull(channel);
    }

    /** What concerns the whole connection. In HTTP/1.1, the reader of the one request under way stands behind it. */
    private final class Events extends ChannelInboundHandlerAdapter {
        private final @Nullable Runnable redial;
        private boolean replaced;

        Events(@Nullable Runnable redial) {
            this.redial = redial;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            heard();
            if (http2 == null && underWay > 0) {
                context.fireChannelRead(message);
                return;
            }
            if (http2 == null) {
                // An answer to nothing, such as a proxy's 408.
                close();
            } else {
                if (message instanceof Http2SettingsFrame theirs) {
                    acknowledge(theirs);
                    heardSettings(theirs.settings());
                }
                dialed(Dial.OPENED);
                questions.read(message);
            }
            ReferenceCountUtil.release(message);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof IdleStateEvent && underWay == 0 && !standsBy()) {
                close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (replaced) {
                return;
            }
            if (redial != null && dialing() && cause instanceof Http2Exception) {
                replaced = true;
                http2 = null;
                endpoint.http1 = true;
                context.close();
                redial.run();
            } else {
                fail(Dial.BROKEN_OFF, cause);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (!replaced) {
                end(Dial.BROKEN_OFF);
                ended();
                questions.closed();
            }
            context.fireChannelInactive();
        }
    }
}
