package dev.tallowpay.adapters.http;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.threads.OwnThreads;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The client that carries one host's calls. The JDK keeps an HTTP/2 connection that has gone silent, and only a new
 * client dials again. Slow answers look like silence, so the calls under way are left to finish. Thread-safe.
 */
final class Carrier {
    private static final int SILENT_CALLS = 3;
    private static final long FIRST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final HttpClient shared;
    private final Supplier<HttpClient> clients;
    private final Clock clock;
    private Term term;
    private boolean http2;
    private long answers;
    private int silentCalls;
    private long renewedAt;
    private long pauseNanos;

    /** @param shared the first client, which carries other hosts' calls too, and so is never closed */
    Carrier(HttpClient shared, Supplier<HttpClient> clients, Clock clock) {
        this.shared = shared;
        this.clients = clients;
        this.clock = clock;
        this.term = new Term(shared);
        this.renewedAt = clock.nanos();
    }

    synchronized Use use() {
        term.calls++;
        return new Use(term, answers);
    }

    private void onSilentCall() {
        silentCalls = Math.min(silentCalls + 1, SILENT_CALLS);
        if (!http2 || silentCalls < SILENT_CALLS || clock.nanos() - renewedAt < pauseNanos) {
            return;
        }
        silentCalls = 0;
        renewedAt = clock.nanos();
        pauseNanos = Math.max(FIRST_PAUSE_NANOS, Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS));
        try {
            term = new Term(clients.get());
        } catch (UncheckedIOException noDescriptors) {
            // The old client serves until the next try.
        }
    }

    /** One client's time as the carrier. */
    private static final class Term {
        final HttpClient client;
        int calls;

        Term(HttpClient client) {
            this.client = client;
        }

        /** A client can be closed from Java 21 on, which waits for bodies that are still being read. */
        void close() {
            if (client instanceof AutoCloseable closeable) {
                OwnThreads.WORKERS.execute(new FutureTask<>(() -> {
                    closeable.close();
                    return closeable;
                }));
            }
        }
    }

    /** One call's hold on a client. */
    final class Use {
        private final Term used;
        private final long answersBefore;
        private boolean ended;

        private Use(Term used, long answersBefore) {
            this.used = used;
            this.answersBefore = answersBefore;
        }

        HttpClient client() {
            return used.client;
        }

        void answered(HttpClient.Version version) {
            synchronized (Carrier.this) {
                if (used.equals(term)) {
                    http2 = version == HttpClient.Version.HTTP_2;
                    answers++;
                    silentCalls = 0;
                    pauseNanos = 0;
                }
            }
        }

        /** Only the first report counts. */
        void end() {
            synchronized (Carrier.this) {
                if (ended) {
                    return;
                }
                ended = true;
                if (used.equals(term) && answers == answersBefore) {
                    onSilentCall();
                }
                if (--used.calls == 0 && !used.equals(term) && !used.client.equals(shared)) {
                    used.close();
                }
            }
        }
    }
}
