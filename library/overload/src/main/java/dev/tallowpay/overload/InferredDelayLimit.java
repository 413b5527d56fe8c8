package dev.tallowpay.overload;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A {@link QueueDelayLimit} for a dependency that does not report its queueing: whatever latency
 * exceeds a learned baseline is taken for it.
 *
 * <p>The baseline rises only on evidence. A queue grows for as long as nothing is refused, so latency that rises and
 * then stays {@linkplain Plateau level} is the dependency's own. So is latency that stays high with the limit at its
 * floor. Overload never ratchets the baseline up, and nothing is refused just to measure it.
 */
public final class InferredDelayLimit implements ConcurrencyLimit {
    private static final long WINDOW_NANOS = Duration.ofMillis(50).toNanos();
    private static final int WINDOW_SAMPLES = 16;

    /** Latency within this factor of the baseline is noise. */
    private static final double TOLERANCE = 1.2;

    /** The first window at the floor may still hold calls from before the cut. */
    private static final int PROOF_WINDOWS = 2;

    private static final int CALM_WINDOWS = 20;

    /** Long enough for 1% of overload to show, as refusals or as 100 ms more of queue. */
    private static final long SETTLED_NANOS = Duration.ofSeconds(10).toNanos();

    /**
     * Callers' baselines differ by a millisecond or so. A queue that sat exactly at the target would be under it for
     * one of them, who would grow, and over it for the rest. Seen this much late it swings, and all cut together.
     * That matters only while the limit binds; otherwise a queue is better seen at once.
     */
    private static final double LAG_NANOS = 100e6;

    private final Clock clock;
    private final QueueDelayLimit limit;
    private final double targetNanos;
    private double baseline = Double.NaN;

    /** Null while latency is as usual, or the limit has lately been reached. */
    private @Nullable Plateau plateau;

    private long reachedAt;
    private int windowsAtFloor;
    private int windowsUnreached;

    private double queued;
    private long sampledAt;

    private long windowStart;
    private int samples;
    private double latencySum;
    private double squareSum;
    private double noise;

    public InferredDelayLimit(Duration target, Clock clock) {
        this.clock = clock;
        this.limit = new QueueDelayLimit(target, clock);
        this.targetNanos = (double) Deadline.nanosOf(target);
        this.windowStart = clock.nanos();
        this.sampledAt = windowStart;
        this.reachedAt = windowStart - SETTLED_NANOS;
    }

    @Override
    public ConcurrencyLimit stricter() {
        return new InferredDelayLimit(Duration.ofNanos((long) (QueueDelayLimit.STRICTER * targetNanos)), clock);
    }

    @Override
    public double current() {
        return limit.current();
    }

    @Override
    public void inFlight(int weight) {
        limit.inFlight(weight);
    }

    @Override
    public void reached() {
        limit.reached();
        windowsUnreached = 0;
        reachedAt = sampledAt;
        plateau = null;
    }

    @Override
    public void resume(long now) {
        limit.resume(now);
        queued = 0;
        sampledAt = now;
        startWindow(now);
    }

    @Override
    public void sample(long now, int weight, long latencyNanos, long unusedQueuedNanos) {
        if (Double.isNaN(baseline)) {
            baseline = (double) latencyNanos;
        }
        samples++;
        latencySum += (double) latencyNanos;
        squareSum += (double) latencyNanos * latencyNanos;
        // Not clamped at zero: among mixed calls the quick ones must offset the slow ones.
        double excess = latencyNanos - TOLERANCE * baseline - noise;
        if (plateau == null && excess > targetNanos && now - reachedAt >= SETTLED_NANOS) {
            plateau = new Plateau(now);
        }
        if (plateau != null && !plateau.measure(now - latencyNanos, latencyNanos)) {
            excess = Math.min(excess, latencyNanos - TOLERANCE * plateau.level() - noise);
        }
        boolean refusing = windowsUnreached <= 1;
        queued += (excess - queued) * (refusing ? Math.min(1, (now - sampledAt) / LAG_NANOS) : 1);
        sampledAt = now;
        limit.sample(now, weight, latencyNanos, (long) queued);
        long elapsed = now - windowStart;
        if (samples >= WINDOW_SAMPLES && elapsed >= WINDOW_NANOS && elapsed >= latencySum / samples) {
            learn(now, latencySum / samples);
            startWindow(now);
        }
    }

    /**
     * A queue can outgrow its callers' timeouts before it is proved, and then yields no more answers. It differs from a
     * stall in that the last answers already showed it.
     */
    @Override
    public void unanswered(long now, int weight, long latencyNanos) {
        if (queued > targetNanos && latencyNanos > baseline + queued) {
            sample(now, weight, latencyNanos, 0);
        }
    }

    private void learn(long now, double latency) {
        windowsUnreached = Math.min(CALM_WINDOWS, windowsUnreached + 1);
        // Three standard errors: how far a window's mean strays by the mix of calls alone.
        noise += (3 * Math.sqrt(Math.max(0, squareSum / samples - latency * latency) / samples) - noise) / 4;
        if (latency <= TOLERANCE * baseline + noise + targetNanos) {
            // Upwards only while the limit has long been out of reach, and more slowly than any queue grows.
            double gain = latency < baseline ? 1.0 / 8 : windowsUnreached >= CALM_WINDOWS ? 1.0 / 32 : 0;
            baseline += gain * (latency - baseline);
            windowsAtFloor = 0;
            plateau = null;
        } else if (plateau != null && latency <= TOLERANCE * plateau.level() + noise) {
            baseline = now - plateau.roseAt >= SETTLED_NANOS ? latency : baseline;
        } else if (limit.current() > QueueDelayLimit.FLOOR) {
            windowsAtFloor = 0;
        } else if (++windowsAtFloor >= PROOF_WINDOWS) {
            baseline = latency;
            windowsAtFloor = 0;
        }
    }

    private void startWindow(long now) {
        windowStart = now;
        samples = 0;
        latencySum = 0;
        squareSum = 0;
    }
}
