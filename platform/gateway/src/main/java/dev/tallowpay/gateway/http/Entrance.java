package dev.tallowpay.gateway.http;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sets up the connections that have been accepted for one loop. */
final class Entrance {
    /** Of up to 64 KiB each, from one connection. More would keep other callers waiting behind its backlog. */
    private static final int READS_PER_TURN = 4;

    private static final int NEWCOMERS_PER_TURN = 16;

    /** Each takes about 0.4 ms. */
    private static final int HANDSHAKES_PER_TURN = 8;

    /** For each newcomer that is let in. Hanging up on one costs about a tenth of a handshake. */
    private static final int MOST_PASSED_OVER = 8;

    /** The most by which the kernel's coarse clock can understate a time. */
    private static final int KERNEL_TICKS_MILLIS = 20;

    private static final int TCP_ESTABLISHED = 1;

    private record Newcomer(EpollSocketChannel channel, long connectedAfter) {}

    private final Connections connections;
    private final @Nullable SslContext tls;
    private final EpollTcpInfo tcp = new EpollTcpInfo();

    /** Connections that need a handshake, or in clear text gathered during a pause. The newest are the likeliest to be waiting still. */
    private final ArrayDeque<Newcomer> newcomers = new ArrayDeque<>();

    private final Rationed turns;
    private final WaitingHandshakes waited;

    Entrance(Connections connections, @Nullable SslContext tls) {
        this.connections = connections;
        this.tls = tls;
        this.waited = new WaitingHandshakes(connections.loop(), connections.loop()::after);
        this.turns = new Rationed(connections.loop(), tls == null ? NEWCOMERS_PER_TURN : HANDSHAKES_PER_TURN);
    }

    void admit(EpollSocketChannel channel, long connectedAfter) {
        long waitedNanos = connections.loop().nanos() - connectedAfter;
        boolean paused = waitedNanos > Intake.PAUSE_NANOS;
        boolean late = connections.handler().abandons(connectedAfter, false) || paused;
        boolean room = newcomers.size() + waited.size() < HttpServer.BACKLOG;
        if (paused && tls != null && room) {
            waited.add(connectedAfter, () -> admitAfterPause(new Newcomer(channel, connectedAfter), waitedNanos));
        } else if ((late || tls != null) && room) {
            newcomers.add(new Newcomer(channel, connectedAfter));
            if (turns.size() < newcomers.size()) {
                turns.add(this::admitNewest);
            }
        } else if (tls == null) {
            register(channel, connectedAfter);
        } else {
            connections.turnAway(channel, Connections.Drop.TOO_MANY_CONNECTIONS);
        }
    }

    private boolean admitAfterPause(Newcomer newcomer, long pauseNanos) {
        if (hasLeft(newcomer)) {
            connections.turnAway(newcomer.channel(), Connections.Drop.CALLER_LEFT);
            return false;
        }
        // Dated from the pause's start, the last in line would lose twice the pause. The kernel's figure is too
        // low if the kernel was paused as well, so the pause always counts.
        register(newcomer.channel(), connections.loop().nanos() - Math.max(pauseNanos, ageNanos(tcp)));
        return true;
    }

    /** By the kernel, of a connection on which we have sent nothing. */
    static long ageNanos(EpollTcpInfo tcp) {
        return TimeUnit.MILLISECONDS.toNanos(tcp.lastDataSent() + KERNEL_TICKS_MILLIS);
    }

    private void admitNewest() {
        for (int i = 0; i < MOST_PASSED_OVER && !newcomers.isEmpty() && hasLeft(newcomers.getFirst()); i++) {
            connections.turnAway(newcomers.removeFirst().channel(), Connections.Drop.CALLER_LEFT);
        }
        Newcomer newest = newcomers.pollLast();
        if (newest != null && hasLeft(newest)) {
            connections.turnAway(newest.channel(), Connections.Drop.CALLER_LEFT);
        } else if (newest != null) {
            register(newest.channel(), newest.connectedAfter());
        }
    }

    /** Its hello still lies in the socket, and would be answered at full cost. In clear text it may await an answer. */
    private boolean hasLeft(Newcomer newcomer) {
        return tls != null && newcomer.channel().tcpInfo(tcp).state() != TCP_ESTABLISHED;
    }

    void admitAllWhoWait() {
        waited.takeUpAll();
        turns.takeUpAll();
    }

    private void register(SocketChannel channel, long connectedAfter) {
        channel.pipeline().addLast(new ChannelInitializer<SocketChannel>() {
            @Override
            protected void initChannel(SocketChannel registered) {
                registered
                        .config()
                        .setTcpNoDelay(true)
                        .setAllowHalfClosure(true)
                        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(READS_PER_TURN));
                setUp(registered, connectedAfter);
            }
        });
        connections.loop().netty().register(channel);
    }

    private void setUp(Channel channel, long connectedAfter) {
        Connection connection = connections.add(channel, connectedAfter);
        if (connection == null) {
            return;
        }
        channel.pipeline().addLast(connection);
        if (tls != null) {
            SslHandler handler = tls.newHandler(channel.alloc());
            // The sweep limits a slow handshake, and unlike a timer it does not count our own pauses.
            handler.setHandshakeTimeoutMillis(0);
            if (handler.engine() instanceof ReferenceCountedOpenSslEngine engine) {
                channel.pipeline().addLast(new TlsHalfClose(handler, engine));
            }
            channel.pipeline().addLast(handler);
        }
        channel.pipeline().addLast(new ProtocolSniffer(connection), new Hangup(connection));
    }
}
