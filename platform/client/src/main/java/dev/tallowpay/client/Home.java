package dev.tallowpay.client;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The gateway at which a client's calls begin. Thread-safe.
 *
 * <p>A gateway that is cut off from the tier behind it answers just as all do when that tier stalls. Leaving it in a stall
 * would strand the calls that wait there, since new calls earn their retries. So the client moves only once another
 * gateway has served it. To find out it sends a scout: a call that was to be made anyway, begun elsewhere.
 */
final class Home {
    /** The problems of a gateway that gets no answers from behind. Those of overload are not among them. */
    private static final Set<String> UNANSWERED = Set.of("stalled", "unavailable", "expired");

    /** More than one, or after a long stall most devices would shake hands with a new gateway. */
    private static final int FAILURES_PER_SCOUT = 2;

    private static final long SCOUT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** When a stall ends, every gateway serves again within this time of the first. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A client with more failed writes than this has too few scouts among its calls to matter. */
    private static final int MOST_WRITES = 1_000;

    /** @param repeat whether another gateway has turned this write away, which this one may not have been told */
    record Start(int gateway, boolean repeat) {}

    private final int gateways;
    private final Supplier<RandomGenerator> random;

    /** The hashes of the writes that have failed here since the last call was served. */
    private final Set<Integer> failedWrites = new HashSet<>();

    private int gateway;
    private long drawAt;
    private boolean failing;
    private int failures;
    private long scoutAt;
    private int refuge = -1;
    private long leaveAt;

    Home(int gateways, Supplier<RandomGenerator> random, long now) {
        this.gateways = gateways;
        this.random = random;
        this.drawAt = now;
        this.scoutAt = now;
    }

    synchronized int gateway(long now) {
        if (now - drawAt >= 0) {
            settleAt(random.get().nextInt(gateways));
            drawAt = now + Intention.HOME_LIFETIME_NANOS;
        } else if (refuge >= 0 && now - leaveAt >= 0) {
            settleAt(refuge);
        }
        return gateway;
    }

    synchronized Start start(Request<?> request, long now) {
        int usual = gateway(now);
        if (failures < FAILURES_PER_SCOUT || now - scoutAt < 0) {
            return new Start(usual, false);
        }
        failures = 0;
        scoutAt = now + SCOUT_INTERVAL_NANOS;
        int other = Intention.anotherGateway(usual, gateways, random.get());
        return new Start(other, other != usual && failedWrites.contains(request.hashCode()));
    }

    /** Later calls should not start where this one has just failed. */
    synchronized void moved(int from, int to) {
        if (gateway == from) {
            settleAt(to);
        }
    }

    /** A call has ended with an answer that came from the store or the pricing tier. */
    synchronized void served(int by, long now) {
        if (by == gateway) {
            settleAt(by);
        } else if (failing && refuge < 0) {
            refuge = by;
            leaveAt = now + GRACE_NANOS;
        }
    }

    /** A call has ended, with no retry to come, in a problem of this code. */
    synchronized void failed(int at, Request<?> request, String code) {
        if (at == gateway && UNANSWERED.contains(code)) {
            failing = true;
            failures++;
            if (request.write() && failedWrites.size() < MOST_WRITES) {
                failedWrites.add(request.hashCode());
            }
        }
    }

    private void settleAt(int chosen) {
        gateway = chosen;
        failing = false;
        failures = 0;
        refuge = -1;
        failedWrites.clear();
    }
}
