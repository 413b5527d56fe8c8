package dev.tallowpay.gateway.oidc;

import dev.tallowpay.overload.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A provider's keys as last fetched. One thread {@linkplain #follow follows} the provider, and any may ask. */
final class KeySet {
    static final Duration REFRESH = Duration.ofSeconds(30);

    /** However many tokens name unknown keys, fetches are this far apart, but for a first {@link #BURST}. */
    static final Duration GAP = Duration.ofSeconds(5);

    static final int BURST = 3;

    /** How long keys outlast the last fetch that showed them. The provider may have withdrawn one meanwhile. */
    private static final Duration TRUST = Duration.ofHours(1);

    private static final System.Logger LOG = System.getLogger(KeySet.class.getName());

    /** What is known after one fetch. A failed one leaves the keys as they were, within {@link #TRUST}. */
    record Fetch(long startedAt, long tookNanos, boolean failed, List<SigningKey> keys) {
        /** Only a set that is younger than a token can show that its key does not exist. */
        boolean succeededAfter(long moment) {
            return !failed && startedAt - moment > 0;
        }
    }

    private enum Standing {
        CURRENT,
        OLD,
        NONE
    }

    private final KeySource source;
    private final Clock clock;
    private final SignInMetrics metrics;
    private volatile Fetch last;

    // Only the following thread uses these.
    private long confirmedAt;
    private @Nullable Standing logged;
    private List<Integer> passedOver = List.of();

    // Guarded by this.
    private boolean wanted = true;
    private long allowedAt;

    KeySet(KeySource source, Clock clock, SignInMetrics metrics) {
        this.source = source;
        this.clock = clock;
        this.metrics = metrics;
        this.last = new Fetch(clock.nanos() - 1, 0, false, List.of());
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
        try (source) {
            KeySource.Copy copy = source.recall();
            if (copy.age().compareTo(TRUST) < 0) {
                confirmedAt = clock.nanos() - copy.age().toNanos();
                last = new Fetch(last.startedAt(), 0, false, copy.keys());
            }
            while (true) {
                awaitTurn();
                fetch();
            }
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
        List<SigningKey> known = last.keys();
        long startedAt = clock.nanos();
        try {
            String json = source.fetch();
            SigningKey.Parsed set = SigningKey.parseSet(json);
            List<SigningKey> keys = replacing(known, set.keys());
            confirmedAt = startedAt;
            last = new Fetch(startedAt, clock.nanos() - startedAt, false, keys);
            source.save(json);
            if (logged != Standing.CURRENT
                    || !keys.equals(known)
                    || !set.passedOver().equals(passedOver)) {
                passedOver = set.passedOver();
                String others = passedOver.isEmpty()
                        ? ""
                        : "; those in places " + passedOver + " are revoked, malformed, too short or for another use";
                log(Standing.CURRENT, source.url() + " has " + keys.size() + " keys for RS256 or ES256" + others);
            }
        } catch (IOException | UncheckedIOException | ParseException e) {
            long now = clock.nanos();
            List<SigningKey> keys = now - confirmedAt < TRUST.toNanos() ? known : replacing(known, List.of());
            last = new Fetch(startedAt, now - startedAt, true, keys);
            if (keys.isEmpty() && logged != Standing.NONE) {
                log(Standing.NONE, "cannot fetch " + source.url() + "; its tokens are refused meanwhile: " + e);
            } else if (!keys.isEmpty() && logged != Standing.OLD) {
                log(
                        Standing.OLD,
                        "cannot fetch " + source.url() + "; the known keys stay in use for up to an hour: " + e);
            }
        }
        metrics.fetched(source.url(), !last.failed());
    }

    private void log(Standing standing, String news) {
        logged = standing;
        LOG.log(standing == Standing.CURRENT ? Level.INFO : Level.WARNING, news);
    }

    /** A key that stays keeps its object, and so its cached tokens. */
    private static List<SigningKey> replacing(List<SigningKey> known, List<SigningKey> fetched) {
        List<SigningKey> keys = fetched.stream()
                .map(key -> known.stream().filter(key::isSameAs).findFirst().orElse(key))
                .toList();
        known.stream().filter(key -> !keys.contains(key)).forEach(SigningKey::withdraw);
        return keys;
    }
}
