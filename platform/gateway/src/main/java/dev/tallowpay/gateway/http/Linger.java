package dev.tallowpay.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;

/**
 * Closes a connection without destroying its last answers. Input that meets a closed socket resets it, and what the kernel
 * has yet to deliver is then lost. So the output ends first, and the socket stays open until the caller has all of it, or is gone.
 */
final class Linger {
    private static final Duration LOOK = Duration.ofMillis(100);

    /** For a caller who is still sending to read what has reached it. */
    private static final Duration TO_READ = Duration.ofSeconds(1);

    /** A caller whose TCP has acknowledged nothing for this long is not waited for. The kernel goes on trying. */
    private static final Duration GONE = Duration.ofSeconds(5);

    /** Our FIN, and so all before it, has not been acknowledged. */
    private static final int TCP_FIN_WAIT1 = 4;

    private final Connection connection;
    private final EpollSocketChannel channel;
    private long beganAt;
    private long deliveringAt;

    Linger(Connection connection, EpollSocketChannel channel) {
        this.connection = connection;
        this.channel = channel;
    }

    void begin() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        // Closing TLS discards what has not been flushed.
        channel.flush();
        ChannelFuture written = tls == null ? channel.writeAndFlush(Unpooled.EMPTY_BUFFER) : tls.closeOutbound();
        written.addListener(_ -> channel.shutdownOutput().addListener(_ -> {
            beganAt = connection.now();
            deliveringAt = beganAt;
            look();
        }));
    }

    private void look() {
        if (!channel.isActive() || channel.isInputShutdown() || over(channel.tcpInfo())) {
            connection.abort();
        } else {
            connection.after(LOOK, this::look);
        }
    }

    private boolean over(EpollTcpInfo tcp) {
        if (tcp.state() == TCP_FIN_WAIT1) {
            deliveringAt = connection.now();
            // A caller who has waited long for its answer has had nothing to acknowledge.
            return tcp.lastAckRecv() > GONE.toMillis() && deliveringAt - beganAt > TO_READ.toNanos();
        }
        return tcp.lastDataRecv() > TO_READ.toMillis() || connection.now() - deliveringAt > TO_READ.toNanos();
    }
}
