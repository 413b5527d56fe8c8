package dev.tallowpay.gateway.http;

import dev.tallowpay.rpc.Loop;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1 and HTTP/2 on one port, on the node's loop. It knows nothing of the API. */
public final class HttpServer {
    private static final int BACKLOG = 8_192;

    /** Of up to 64 KiB each, from one connection. More would keep other callers waiting behind its backlog. */
    private static final int READS_PER_TURN = 4;

    private static final int NEWCOMERS_PER_TURN = 16;

    /** Each takes about 0.4 ms. */
    private static final int HANDSHAKES_PER_TURN = 8;

    /** For requests that were already on their way when we announced the close. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private static final AttributeKey<Long> CONNECTED_AFTER = AttributeKey.valueOf(HttpServer.class, "connectedAfter");

    private final Loop loop;

    /** Connections that gathered during a pause, or need a handshake. The newest are the likeliest to be waiting still. */
    private final Rationed newcomers;

    private final Connections connections;
    private final @Nullable SslContext tls;
    private @Nullable Channel listener;

    public HttpServer(
            Loop loop,
            HttpLimits limits,
            @Nullable SslContext tls,
            RequestHandler handler,
            PrometheusRegistry metrics) {
        this.loop = loop;
        this.newcomers = Rationed.newestFirst(loop, tls == null ? NEWCOMERS_PER_TURN : HANDSHAKES_PER_TURN);
        this.tls = tls;
        this.connections = new Connections(loop, limits, handler, metrics);
    }

    public ChannelFuture listen(InetSocketAddress address) {
        // Half, since the table grows to the next power of two, and callers may be taking descriptors meanwhile.
        DescriptorTable.growFor(Math.min(BACKLOG, connections.limits().connections()) / 2);
        ChannelFuture bound = new ServerBootstrap()
                .group(loop.netty())
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                // Emptying the accept queue in one turn is what lets the horizon speak for it. Unless told
                // not to guess whether there is more, Netty's epoll transport accepts one connection a turn.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(BACKLOG + 1))
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object accepted) {
                        onAccepted(context, (Channel) accepted);
                    }
                })
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(READS_PER_TURN))
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(address);
        listener = bound.channel();
        return bound;
    }

    private void onAccepted(ChannelHandlerContext listening, Channel channel) {
        long horizon = connections.horizon().nanos();
        channel.attr(CONNECTED_AFTER).set(horizon);
        boolean late =
                connections.handler().abandons(horizon, false) || loop.nanos() - horizon > Connection.PAUSE_NANOS;
        if ((late || tls != null) && newcomers.size() < BACKLOG) {
            newcomers.add(() -> listening.fireChannelRead(channel));
        } else {
            listening.fireChannelRead(channel);
        }
    }

    private void accept(Channel channel) {
        Connection connection =
                connections.add(channel, channel.attr(CONNECTED_AFTER).get());
        if (connection == null) {
            return;
        }
        channel.pipeline().addLast(connection);
        if (tls != null) {
            SslHandler handler = tls.newHandler(channel.alloc());
            // The sweep limits a slow handshake, and unlike a timer it does not count our own pauses.
            handler.setHandshakeTimeoutMillis(0);
            channel.pipeline().addLast(handler);
        }
        channel.pipeline().addLast(new ProtocolSniffer(connection), new Hangup(connection));
    }

    public int connections() {
        return connections.size();
    }

    /**
     * Stops listening, tells callers to go elsewhere, answers what they have sent, and then runs {@code stopped}.
     *
     * @param longestAnswer the most time that the handler can take
     */
    public void drain(Duration longestAnswer, Runnable stopped) {
        newcomers.takeUpAll();
        if (listener != null) {
            listener.close();
        }
        connections.announceClose(stopped);
        loop.after(GRACE, () -> connections.snapshot().forEach(Connection::closeWhenAnswered));
        loop.after(GRACE.plus(longestAnswer), () -> connections.snapshot().forEach(Connection::abort));
    }
}
