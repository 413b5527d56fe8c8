package dev.tallowpay.overload;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Holds queueing delay at a target, by Little's law: the work in flight should be the measured
 * throughput times the sum of service time and target.
 *
 * <p>It is told how much of each latency was queueing, so it keeps no latency baseline that could
 * creep up under load or need probing, and a dependency that gets slower simply earns a higher limit.
 * It binds only on a standing queue: until then it leaves room to ride out a hiccup.
 */
public final class QueueDelayLimit implements ConcurrencyLimit {
    /** No class of traffic is starved, and there are always samples to learn from. */
    static final double FLOOR = 2;

    private static final double CALM_LIMIT = 1024;
    private static final double HICCUP_NANOS = 210e6;
    private static final long WINDOW_NANOS = Duration.ofMillis(50).toNanos();
    private static final int WINDOW_SAMPLES = 4;
    private static final int UNTOLD = -1;

    /** Windows in a row over the target that make a standing queue. */
    private static final int STANDING = 3;

    /** Windows in a row without a refusal after which the queue must be proved standing again. */
    private static final int CALM = 10;

    /** A window that holds a hiccup, or the draining after a cut, shows far less than is possible. So a cut counts on half the throughput of this long before. */
    private static final double RECENT_NANOS = 0.5e9;

    /** A cold dependency falls behind, and then passes on all that it holds at once. This much fits in the place of retries. */
    private static final double COLD_HOLDS_NANOS = 100e6;

    private static final double COLD_LEAST_LIMIT = 64;
    private static final long COLD_NANOS = Duration.ofSeconds(3).toNanos();

    /** A stricter limit's part of the target. It is under half, so that it gives way before a class with half the target. */
    static final double STRICTER = 0.4;

    private final Clock clock;
    private final double usualTargetNanos;
    private final @Nullable Swamping swamping;
    private double limit = CALM_LIMIT;
    private double recentPerNano;
    private double coldLimit = Double.POSITIVE_INFINITY;
    private long coldUntil;
    private int windowsOverTarget;
    private int calmWindows = CALM;

    private long windowStart;
    private int samples;
    private double weights;
    private double latencySum;
    private double queuedSum;
    private int refused;
    private int leastInFlight = UNTOLD;

    public QueueDelayLimit(Duration target, Clock clock) {
        this(target, clock, null);
    }

    /** With a target that {@code swamping} may lower. */
    public QueueDelayLimit(Duration target, Clock clock, @Nullable Swamping swamping) {
        this.usualTargetNanos = (double) Deadline.nanosOf(target);
        this.windowStart = clock.nanos();
        this.swamping = swamping;
        this.clock = clock;
    }

    @Override
    public ConcurrencyLimit stricter() {
        return new QueueDelayLimit(Duration.ofNanos((long) (STRICTER * usualTargetNanos)), clock);
    }

    @Override
    public double current() {
        return Math.min(limit, coldLimit);
    }

    @Override
    public void inFlight(int weight) {
        leastInFlight = leastInFlight == UNTOLD ? weight : Math.min(leastInFlight, weight);
    }

    @Override
    public void reached() {
        // While the cold limit binds, refusals are no reason to raise the other.
        refused += coldLimit < limit ? 0 : 1;
    }

    @Override
    public void resume(long now) {
        windowsOverTarget = 0;
        startWindow(now);
    }

    @Override
    public void resumeCold(long now) {
        resume(now);
        if (recentPerNano > 0 && Double.isInfinite(coldLimit)) {
            coldLimit = Math.max(COLD_LEAST_LIMIT, recentPerNano * COLD_HOLDS_NANOS);
            coldUntil = now + COLD_NANOS;
        }
    }

    @Override
    public void sample(long now, int weight, long latencyNanos, long queuedNanos) {
        if (now - coldUntil >= 0) {
            coldLimit = Double.POSITIVE_INFINITY;
        }
        samples++;
        weights += weight;
        latencySum += (double) weight * latencyNanos;
        queuedSum += (double) weight * Math.min(queuedNanos, latencyNanos);
        long elapsed = now - windowStart;
        // A window shorter than one round trip would react again before the last change had shown.
        if (samples >= WINDOW_SAMPLES && elapsed >= WINDOW_NANOS && elapsed >= latencySum / weights) {
            recentPerNano += Math.min(0.5, elapsed / RECENT_NANOS) * (weights / elapsed - recentPerNano);
            double targetNanos =
                    usualTargetNanos * (swamping == null ? 1 : swamping.targetShare(now, samples, refused));
            adjust(targetNanos, weights / elapsed, Math.max(1, latencySum / weights), Math.max(0, queuedSum / weights));
            startWindow(now);
        }
    }

    private void adjust(double targetNanos, double throughputPerNano, double latency, double queued) {
        double service = latency - queued;
        if (queued > targetNanos) {
            windowsOverTarget++;
            if (windowsOverTarget >= STANDING || calmWindows < CALM) {
                double possiblePerNano = Math.max(throughputPerNano, recentPerNano / 2);
                // Part of the limit stands empty while it is kept for light users, and must survive the cut.
                double reserve = Math.max(1, Math.min(limit / (throughputPerNano * latency), 1 / FairShare.CONTENDED));
                limit = Math.max(FLOOR, Math.min(limit, reserve * possiblePerNano * (service + targetNanos)));
                calmWindows = 0;
            }
            return;
        }
        boolean reached = refused > 0;
        windowsOverTarget = 0;
        calmWindows = reached ? 0 : Math.min(CALM, calmWindows + 1);
        // Near the target, go half of the way: every caller of the bottleneck is growing too.
        double growth = queued < targetNanos / 4 ? 2 : Math.sqrt((service + targetNanos) / latency);
        // What the answers do not account for hangs, as on one frozen server of several, and may double.
        // If it filled the limit, no answer would come to raise that.
        double hanging = Math.max(0, leastInFlight - throughputPerNano * latency);
        double ceiling = Math.max(CALM_LIMIT, throughputPerNano * (service + targetNanos + HICCUP_NANOS) + 2 * hanging);
        // The added 1 favours small limits, so callers that share a bottleneck drift towards equal parts of it.
        limit = reached ? limit * growth + 1 : Math.min(limit * growth, Math.max(ceiling, limit * 0.9));
    }

    private void startWindow(long now) {
        windowStart = now;
        samples = 0;
        weights = 0;
        latencySum = 0;
        queuedSum = 0;
        refused = 0;
        leastInFlight = UNTOLD;
    }
}
