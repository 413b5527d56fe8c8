package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.http.IoLoops.IoLoop;
import dev.tallowpay.rpc.Loop;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1 and HTTP/2 on one port. It is used, and accepts, on the node's loop, and knows nothing of the API. */
public final class HttpServer {
    static final int BACKLOG = 8_192;

    /** For requests that were already on their way when we announced the close. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private final Loop loop;
    private final HttpLimits limits;
    private final IoLoops loops;
    private final AtomicInteger open = new AtomicInteger();
    private long sweeps;
    private @Nullable Channel listener;
    private volatile @Nullable Runnable whenEmpty;

    /** {@code handlers} is called on each loop that is to serve connections. */
    public HttpServer(
            Loop loop,
            HttpLimits limits,
            IoThreads threads,
            @Nullable SslContext tls,
            Function<Loop, RequestHandler> handlers,
            PrometheusRegistry registry) {
        this.loop = loop;
        this.limits = limits;
        HttpMetrics metrics = new HttpMetrics(registry, open::get, this::ioThreads);
        AtomicInteger admitted = new AtomicInteger();
        this.loops = new IoLoops(loop, threads, tls != null, (own, sharers) -> {
            var connections =
                    new Connections(own, limits.sharedBy(sharers), handlers.apply(own), metrics, admitted, sweeps);
            return new IoLoop(connections, new Entrance(connections, tls));
        });
        // The accept queue is dated by this loop's polls, whether or not it has connections.
        loops.home().connections().horizon().watchPort();
        loop.every(limits.sweepPeriod(), () -> {
            long sweep = ++sweeps;
            loops.onEach(each -> each.connections().sweepAll(sweep));
        });
    }

    public ChannelFuture listen(InetSocketAddress address) {
        DescriptorTable.growFor(limits.connections());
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
                        onAccepted((EpollSocketChannel) accepted);
                    }
                })
                // Netty asks for one, but no connection gets past the handler above.
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(address);
        listener = bound.channel();
        return bound;
    }

    private void onAccepted(EpollSocketChannel channel) {
        long connectedAfter = loops.home().connections().horizon().connectedAfter(channel);
        open.incrementAndGet();
        channel.closeFuture().addListener(_ -> {
            if (open.decrementAndGet() == 0 && whenEmpty != null) {
                loop.execute(this::reportIfEmpty);
            }
        });
        if (open.get() > HttpLimits.MAX_SOCKETS) {
            loops.home().connections().turnAway(channel, Connections.Drop.TOO_MANY_CONNECTIONS);
        } else {
            loops.entrance().run(chosen -> chosen.entrance().admit(channel, connectedAfter));
        }
    }

    public int connections() {
        return open.get();
    }

    /** How many threads serve connections in place of the node's loop just now. */
    public int ioThreads() {
        return loops.helpersInUse();
    }

    /**
     * Stops listening, tells callers to go elsewhere, answers what they have sent, and then runs {@code stopped}.
     *
     * @param longestAnswer the most time that the handler can take
     */
    public void drain(Duration longestAnswer, Runnable stopped) {
        if (listener != null) {
            listener.close();
        }
        whenEmpty = stopped;
        loops.settle();
        loops.onEach(each -> {
            each.entrance().admitAllWhoWait();
            each.connections().announceClose();
        });
        loop.after(GRACE, () -> onEachConnection(Connection::closeWhenAnswered));
        loop.after(GRACE.plus(longestAnswer), () -> onEachConnection(Connection::abort));
        reportIfEmpty();
    }

    /** Hears that {@link RequestHandler#fleet} has changed. */
    public void tellNews() {
        loops.onEach(each -> each.connections().tellNews());
    }

    private void onEachConnection(Consumer<Connection> action) {
        loops.onEach(each -> each.connections().snapshot().forEach(action));
    }

    private void reportIfEmpty() {
        Runnable done = whenEmpty;
        if (done != null && open.get() == 0) {
            whenEmpty = null;
            done.run();
        }
    }
}
