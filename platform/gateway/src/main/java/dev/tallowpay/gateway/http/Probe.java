package dev.tallowpay.gateway.http;

import io.netty.channel.epoll.EpollSocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Asks whether one connection's caller can be reached: by a PING under HTTP/2, and otherwise by TCP's keep-alive. */
final class Probe {
    private static final Duration LOOKS = Duration.ofMillis(25);

    /** For a round trip. An answer that takes longer may have waited behind requests. */
    private static final long ANSWER_NANOS = Duration.ofMillis(450).toNanos();

    /** The kernel dates a packet only to the tick of its own clock. */
    private static final long KERNEL_TICK_NANOS = Duration.ofMillis(10).toNanos();

    private final Connection connection;
    private final EpollSocketChannel socket;
    private final boolean mayClose;
    private final CompletableFuture<Boolean> answered = new CompletableFuture<>();
    private long askedAt;

    private Probe(Connection connection, boolean mayClose) {
        this.connection = connection;
        this.socket = connection.socket();
        this.mayClose = mayClose;
    }

    /**
     * Any thread may call this.
     *
     * @param mayClose whether a close counts as an answer. By itself it proves nothing, since a balancer that dies closes too.
     */
    static CompletableFuture<Boolean> of(Connection connection, boolean mayClose) {
        var probe = new Probe(connection, mayClose);
        connection.execute(probe::ask);
        return probe.answered;
    }

    private void ask() {
        askedAt = connection.now();
        if (closed()) {
            answered.complete(mayClose);
            return;
        }
        if (connection.session() instanceof Http2Session session) {
            session.probe();
        } else {
            KeepAlive.begin(socket);
            var _ = answered.thenRun(() -> KeepAlive.end(socket));
        }
        connection.after(LOOKS, this::look);
    }

    private void look() {
        if (closed()) {
            answered.complete(mayClose);
            return;
        }
        long now = connection.now();
        long acknowledgedAfter = KeepAlive.acknowledgedAt(socket, now) - askedAt;
        boolean heard = acknowledgedAfter > KERNEL_TICK_NANOS;
        boolean over = now - askedAt > KeepAlive.PERIOD_NANOS + ANSWER_NANOS;
        if (connection.session() instanceof Http2Session session) {
            // A PING that could not leave this machine is not unacknowledged either.
            heard = acknowledgedAfter > -KERNEL_TICK_NANOS && session.answeredProbe();
            over = now - askedAt > ANSWER_NANOS || connection.delivery() == LinkWatch.Delivery.RETRANSMITTING;
        }
        if (heard || over) {
            answered.complete(heard);
        } else {
            connection.after(LOOKS, this::look);
        }
    }

    private boolean closed() {
        return !socket.isActive() || connection.lingering();
    }
}
