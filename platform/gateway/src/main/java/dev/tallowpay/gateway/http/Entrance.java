package dev.tallowpay.gateway.http;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/** Sets up the connections that have been accepted for one loop. */
final class Entrance {
    /** Of up to 64 KiB each, from one connection. More would keep other callers waiting behind its backlog. */
    private static final int READS_PER_TURN = 4;

    private static final int NEWCOMERS_PER_TURN = 16;

    /** Each takes about 0.4 ms. */
    private static final int HANDSHAKES_PER_TURN = 8;

    private final Connections connections;
    private final @Nullable SslContext tls;

    /** Connections that gathered during a pause, or need a handshake. The newest are the likeliest to be waiting still. */
    private final Rationed newcomers;

    Entrance(Connections connections, @Nullable SslContext tls) {
        this.connections = connections;
        this.tls = tls;
        this.newcomers =
                Rationed.newestFirst(connections.loop(), tls == null ? NEWCOMERS_PER_TURN : HANDSHAKES_PER_TURN);
    }

    void admit(SocketChannel channel, long connectedAfter) {
        boolean late = connections.handler().abandons(connectedAfter, false)
                || connections.loop().nanos() - connectedAfter > Connection.PAUSE_NANOS;
        if ((late || tls != null) && newcomers.size() < HttpServer.BACKLOG) {
            newcomers.add(() -> register(channel, connectedAfter));
        } else {
            register(channel, connectedAfter);
        }
    }

    void admitAllWhoWait() {
        newcomers.takeUpAll();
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
            channel.pipeline().addLast(handler);
        }
        channel.pipeline().addLast(new ProtocolSniffer(connection), new Hangup(connection));
    }
}
