package dev.tallowpay.gateway.http;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Asks whether one connection's caller can be reached. Only the reply to a PING shows that, so HTTP/1.1 cannot answer. TCP's
 * acknowledgement may be a balancer's, and passes requests that are stuck.
 */
final class Probe {
    private static final Duration LOOKS = Duration.ofMillis(25);

    /** For a round trip. An answer that takes longer may have waited behind requests. */
    private static final long ANSWER_NANOS = Duration.ofMillis(450).toNanos();

    private final Connection connection;
    private final boolean mayClose;
    private final CompletableFuture<Boolean> answered = new CompletableFuture<>();
    private long askedAt;

    private Probe(Connection connection, boolean mayClose) {
        this.connection = connection;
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
        } else if (connection.session() instanceof Http2Session session) {
            session.probe();
            connection.after(LOOKS, () -> look(session));
        } else {
            answered.complete(false);
        }
    }

    private void look(Http2Session session) {
        if (closed()) {
            answered.complete(mayClose);
        } else if (session.answeredProbe() || connection.now() - askedAt > ANSWER_NANOS) {
            answered.complete(session.answeredProbe());
        } else {
            connection.after(LOOKS, () -> look(session));
        }
    }

    private boolean closed() {
        return !connection.socket().isActive() || connection.lingering();
    }
}
