package dev.tallowpay.gateway.oidc;

import dev.tallowpay.overload.Clock;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A provider's keys as last fetched. One thread {@linkplain #follow follows} the provider, and any may ask. */
final class KeySet {
    static final Duration REFRESH = Duration.ofSeconds(30);

    /** However many tokens name unknown keys, fetches are this far apart, but for a first {@link #BURST}. */
    static final Duration GAP = Duration.ofSeconds(5);

    static final int BURST = 3;

    private static final System.Logger LOG = System.getLogger(KeySet.class.getName());

    /** What is known after one fetch. A failed one leaves the keys as they were. */
    record Fetch(long startedAt, boolean failed, List<SigningKey> keys) {}

    private final KeySource source;
    private final Clock clock;
    private final SignInMetrics metrics;
    private volatile Fetch last;

    // Guarded by this.
    private boolean wanted = true;
    private long allowedAt;

    KeySet(KeySource source, Clock clock, SignInMetrics metrics) {
        this.source = source;
        this.clock = clock;
        this.metrics = metrics;
        this.last = new Fetch(clock.nanos() - 1, false, source.recall());
        this.allowedAt = clock.nanos() - (BURST - 1) * GAP.toNanos();
    }

    Fetch last() {
        return last;
    }

    /** Asks for a fetch that begins after now, and returns the least time until then. */
    synchronized long requestFetch() {
        if (!wanted) {
            wanted = true;
            notifyAll();
        }
        return Math.max(0, allowedAt - clock.nanos());
    }

    /** Returns only by being interrupted. */
    void follow() throws InterruptedException {
        while (true) {
            awaitTurn();
            fetch();
        }
    }

    private synchronized void awaitTurn() throws InterruptedException {
        long regularAt = last.startedAt() + (last.failed() ? GAP : REFRESH).toNanos();
        while (true) {
            long now = clock.nanos();
            long wait = Math.max(allowedAt - now, wanted ? 0 : regularAt - now);
            if (wait <= 0) {
                wanted = false;
                allowedAt = now + Math.max(allowedAt - now, -(BURST - 1) * GAP.toNanos()) + GAP.toNanos();
                return;
            }
            // A monitor's timer stands still while the machine is suspended, and the clock does not.
            TimeUnit.NANOSECONDS.timedWait(this, Math.min(wait, TimeUnit.SECONDS.toNanos(1)));
        }
    }

    private void fetch() throws InterruptedException {
        Fetch before = last;
        long startedAt = clock.nanos();
        try {
            String json = source.fetch();
            List<SigningKey> keys = SigningKey.parseSet(json);
            last = replacing(before, keys, startedAt);
            metrics.fetched(source.url(), true);
            if (before.failed() || !last.keys().equals(before.keys())) {
                LOG.log(Level.INFO, source.url() + " has " + keys.size() + " keys for RS256 or ES256");
            }
            source.save(json);
        } catch (IOException | ParseException e) {
            last = new Fetch(startedAt, true, before.keys());
            metrics.fetched(source.url(), false);
            if (!before.failed()) {
                LOG.log(Level.WARNING, "cannot fetch " + source.url() + "; the known keys stay in use: " + e);
            }
        }
    }

    /** A key that stays keeps its object, and so its cached tokens. */
    private static Fetch replacing(Fetch before, List<SigningKey> fetched, long startedAt) {
        List<SigningKey> keys = fetched.stream()
                .map(key ->
                        before.keys().stream().filter(key::isSameAs).findFirst().orElse(key))
                .toList();
        before.keys().stream().filter(key -> !keys.contains(key)).forEach(SigningKey::withdraw);
        return new Fetch(startedAt, false, keys);
    }
}
