package dev.tallowpay.client;

import java.net.http.HttpClient;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A client's connections, which are given up when one falls silent. java.net.http keeps one HTTP/2 connection to each address
 * until TCP ends it, though a balancer may long have had another gateway to offer. It can be made to dial again only by
 * taking a new {@link HttpClient}. The old one finishes its calls, and closes when it is collected. Thread-safe.
 */
final class Connections {
    private final Supplier<HttpClient> fresh;
    private final Map<Integer, Long> answeredAt = new HashMap<>();
    private HttpClient current;
    private long takenAt = System.nanoTime();

    Connections(Supplier<HttpClient> fresh) {
        this.fresh = fresh;
        this.current = fresh.get();
    }

    synchronized HttpClient current() {
        return current;
    }

    synchronized void answered(HttpClient used, int gateway) {
        if (used.equals(current)) {
            answeredAt.put(gateway, System.nanoTime());
        }
    }

    /**
     * An attempt timed out, or its caller left. The connection stays if it has brought another answer since, or one more
     * recently than a new connection may take to make.
     */
    synchronized void unanswered(HttpClient used, int gateway, long sentAt) {
        long now = System.nanoTime();
        long heardAt = answeredAt.getOrDefault(gateway, takenAt);
        if (used.equals(current) && heardAt - sentAt <= 0 && now - heardAt > Intention.CONNECT_TIMEOUT.toNanos()) {
            current = fresh.get();
            takenAt = now;
            answeredAt.clear();
        }
    }
}
