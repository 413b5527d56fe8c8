package dev.tallowpay.harness.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.gateway.http.HttpLimits;
import dev.tallowpay.overload.RetryPlan;
import dev.tallowpay.overload.StandbySetting;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2SettingsFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Answers by a script, through Netty's full HTTP stacks, which reject whatever the generator encodes wrongly. */
final class MockGateway implements AutoCloseable {
    record Seen(long at, int connection, String path, HttpHeaders headers, String body) {}

    record Reply(int status, Map<String, String> headers, String body) {}

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final ConcurrentLinkedQueue<Seen> checkouts = new ConcurrentLinkedQueue<>();
    private final AtomicInteger connections = new AtomicInteger();
    private final Function<Seen, @Nullable Reply> script;
    private final Channel listener;
    private final Http2Settings greeting =
            Http2Settings.defaultSettings().maxConcurrentStreams(HttpLimits.DEFAULT.streams());
    private BiConsumer<Long, LongConsumer> news = (_, _) -> {};

    /** The script answers checkouts, or stays silent by returning null. Everything else gets an empty 200. */
    MockGateway(Function<Seen, @Nullable Reply> script) {
        this.script = script;
        listener = new ServerBootstrap()
                .group(loop)
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new ChooseVersion(connections.incrementAndGet()));
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
    }

    /** Before anybody connects. The script gets each name that is asked about, and the way to answer. */
    MockGateway inFleet(long name, BiConsumer<Long, LongConsumer> newsScript) {
        greeting.put(StandbySetting.NAME, Long.valueOf(name));
        news = newsScript;
        return this;
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
    }

    List<Seen> checkouts() {
        return List.copyOf(checkouts);
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private final class ChooseVersion extends ByteToMessageDecoder {
        private final int connection;

        ChooseVersion(int connection) {
            this.connection = connection;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (in.toString(UTF_8).startsWith("PRI")) {
                context.pipeline()
                        .addLast(Http2FrameCodecBuilder.forServer()
                                .initialSettings(greeting)
                                .decoderEnforceMaxRstFramesPerWindow(0, 0)
                                .build())
                        .addLast(new Http2MultiplexHandler(new ChannelInitializer<Channel>() {
                            @Override
                            protected void initChannel(Channel stream) {
                                serve(stream.pipeline()
                                        .addLast(new Http2StreamFrameToHttpObjectCodec(true))
                                        .channel());
                            }
                        }))
                        .addLast(new Welcomer());
            } else {
                serve(context.pipeline().addLast(new HttpServerCodec()).channel());
            }
            context.pipeline().remove(this);
        }

        private void serve(Channel channel) {
            channel.pipeline().addLast(new HttpObjectAggregator(1 << 16), new Answerer(connection));
        }
    }

    /** A device whose dial was slow asks for room, and sends nothing until it is told. */
    private final class Welcomer extends SimpleChannelInboundHandler<Http2SettingsFrame> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Http2SettingsFrame frame) {
            if (frame.settings().containsKey(RetryPlan.ROOM_SETTING)) {
                say(context, RetryPlan.ROOM_SETTING, 1);
            }
            Long watched = frame.settings().get(StandbySetting.NAME);
            if (watched != null) {
                news.accept(watched, unfit -> say(context, StandbySetting.UNFIT, unfit));
            }
        }

        private static void say(ChannelHandlerContext context, char setting, long value) {
            Http2Settings said = new Http2Settings();
            said.put(setting, Long.valueOf(value));
            context.writeAndFlush(new DefaultHttp2SettingsFrame(said));
        }
    }

    private final class Answerer extends SimpleChannelInboundHandler<FullHttpRequest> {
        private final int connection;

        Answerer(int connection) {
            this.connection = connection;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            Seen seen = new Seen(
                    System.nanoTime(),
                    connection,
                    request.uri(),
                    request.headers(),
                    request.content().toString(UTF_8));
            Reply reply = new Reply(200, Map.of(), "{}");
            if (seen.path().equals("/v1/checkouts")) {
                checkouts.add(seen);
                reply = script.apply(seen);
            }
            if (reply != null) {
                FullHttpResponse response = new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1,
                        HttpResponseStatus.valueOf(reply.status()),
                        Unpooled.copiedBuffer(reply.body(), UTF_8));
                reply.headers().forEach(response.headers()::add);
                HttpUtil.setContentLength(response, response.content().readableBytes());
                context.writeAndFlush(response);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
