package dev.tallowpay.gateway.http;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** TCP's keep-alive, which probes a quiet socket for as long as anybody wants that. */
final class KeepAlive {
    /** From the last packet to a probe. It is the kernel's least. */
    static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

    /** The kernel's most, so that a cut does not end the connection while it is watched. */
    private static final int PROBES = 127;

    private static final AttributeKey<AtomicInteger> WATCHERS = AttributeKey.valueOf(KeepAlive.class, "watchers");

    private KeepAlive() {}

    static void begin(EpollSocketChannel socket) {
        socket.attr(WATCHERS).setIfAbsent(new AtomicInteger());
        if (socket.attr(WATCHERS).get().getAndIncrement() == 0 && socket.isActive()) {
            // In this order the kernel counts the second from the last packet, and not from now.
            socket.config()
                    .setTcpKeepIntvl(1)
                    .setTcpKeepCnt(PROBES)
                    .setKeepAlive(true)
                    .setTcpKeepIdle(1);
        }
    }

    /** Call it once for each {@link #begin}. */
    static void end(EpollSocketChannel socket) {
        if (socket.attr(WATCHERS).get().decrementAndGet() == 0 && socket.isActive()) {
            socket.config().setKeepAlive(false);
        }
    }

    /** When the caller last acknowledged anything. The socket must be open. */
    static long acknowledgedAt(EpollSocketChannel socket, long now) {
        return now - Duration.ofMillis(socket.tcpInfo().lastAckRecv()).toNanos();
    }
}
