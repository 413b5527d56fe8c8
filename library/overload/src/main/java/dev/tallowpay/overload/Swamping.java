package dev.tallowpay.overload;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Lowers the queueing target of a class of traffic that is asked for far more than it has lately carried. A deep queue rides out
 * bursts and fills batches, which is worth its delay while that saves refusals. When a quarter of the calls must be refused
 * anyway, it only slows the rest.
 *
 * <p>Demand is held against the best recent throughput and not the present one, so a fault, which lowers throughput
 * under a demand that used to fit, is never taken for swamping. A class lowers the targets of those below it too, so that they
 * keep their order, but never of those above it. Not thread-safe.
 */
public final class Swamping {
    /** A cold cluster may carry only two thirds of a load that it will soon manage, and needs its deep queues then. */
    private static final double EXCESS_TO_BEGIN = 1.7;

    /** The deep queue gets this long to show what it carries. Demand may merely have outgrown all that was asked before. */
    private static final long TRIAL_NANOS = Duration.ofSeconds(3).toNanos();

    /** It needs less once it carries no more than {@link #EXCESS_TO_GO_ON} times what it did before. */
    private static final long SHORT_TRIAL_NANOS = Duration.ofMillis(500).toNanos();

    /** A deep queue carries about this much more than a short one, so it may serve all of a smaller excess. */
    private static final double EXCESS_TO_GO_ON = 1.5;

    /** Traffic that has grown and fits ends it at once. A good moment in a lasting overload must not, as it might never begin again. */
    private static final double EXCESS_OF_A_MOMENT = 1.1;

    /**
     * A collector copies the calls in flight, so too many of them lower the throughput, and more then wait. While calls are
     * refused anyway, a queue holds no more than its target's worth at this rate. See journal/goodput-past-the-limit.md.
     */
    private static final double DEEPEST_PER_NANO = 15_000 / 1e9;

    private static final double LEAST_SHARE = 0.1;
    private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
    private static final double SMOOTHING_NANOS = 0.5e9;

    /** The best throughput is one that was kept up for seconds: single moments reach twice as much. */
    private static final double SUSTAINING_NANOS = 4e9;

    private static final double MEMORY_NANOS = 300e9;

    /** Throughput this far below the best shows a queue that is not of our making, which no lower limit will shorten. */
    private static final double COLLAPSE = 0.25;

    /** After a collapse, before shorter targets are tried again; and so long under load at the start, in which all warms up. */
    private static final long PAUSE_NANOS = Duration.ofSeconds(20).toNanos();

    /** A class that has seen no call for this long says nothing to those below. */
    private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();

    private final @Nullable Swamping above;
    private long windowStart;
    private long answeredInWindow;
    private long refusedInWindow;
    private double carriedPerNano;
    private double sustainedPerNano;
    private double askedPerNano;
    private double bestPerNano;
    private double share = LEAST_SHARE;
    private long shareSetAt;
    private double busyNanos;
    private long fittedAt;
    private boolean swamped;

    /** For the highest class of an edge. */
    public Swamping(Clock clock) {
        this(clock, null);
    }

    public Swamping(Clock clock, @Nullable Swamping above) {
        this.above = above;
        this.windowStart = clock.nanos();
        this.shareSetAt = windowStart;
        this.fittedAt = windowStart;
    }

    /** Counts a call that the edge had no time to bring before a limit. */
    public void dismissed() {
        refusedInWindow++;
    }

    /** Counts calls that one limit has seen since it last asked, and returns what to multiply its target by. */
    double targetShare(long now, int answered, int refused) {
        answeredInWindow += answered;
        refusedInWindow += refused;
        if (now - windowStart >= WINDOW_NANOS) {
            endWindow(now);
        }
        return shareAt(now);
    }

    private double shareAt(long now) {
        double own = now - windowStart < IDLE_NANOS ? Math.min(swamped ? share : 1, bearableShare()) : 1;
        return above == null ? own : Math.min(own, above.shareAt(now));
    }

    /** It rises as throughput falls, so it cannot chase a delay that is not of our making. */
    private double bearableShare() {
        return askedPerNano > EXCESS_OF_A_MOMENT * carriedPerNano ? Math.min(1, DEEPEST_PER_NANO / carriedPerNano) : 1;
    }

    private void endWindow(long now) {
        double elapsed = (double) (now - windowStart);
        busyNanos += elapsed < IDLE_NANOS ? elapsed : 0;
        double weight = Math.min(1, elapsed / SMOOTHING_NANOS);
        carriedPerNano += weight * (answeredInWindow / elapsed - carriedPerNano);
        askedPerNano += weight * ((answeredInWindow + refusedInWindow) / elapsed - askedPerNano);
        sustainedPerNano += Math.min(1, elapsed / SUSTAINING_NANOS) * (carriedPerNano - sustainedPerNano);
        bestPerNano = Math.max(sustainedPerNano, bestPerNano * Math.exp(-elapsed / MEMORY_NANOS));
        if (swamped && carriedPerNano < COLLAPSE * bestPerNano && now - shareSetAt >= SMOOTHING_NANOS) {
            setShare(share * 2, now);
        } else if (now - shareSetAt >= PAUSE_NANOS) {
            setShare(share / 2, now);
        }
        if (swamped || askedPerNano <= EXCESS_TO_BEGIN * Math.max(bestPerNano, carriedPerNano)) {
            fittedAt = now;
        }
        long trial = carriedPerNano > EXCESS_TO_GO_ON * bestPerNano ? TRIAL_NANOS : SHORT_TRIAL_NANOS;
        boolean begins = now - fittedAt >= trial && busyNanos >= PAUSE_NANOS;
        if (begins) {
            bestPerNano = Math.max(bestPerNano, carriedPerNano);
        }
        swamped = (swamped || begins)
                && askedPerNano > EXCESS_TO_GO_ON * bestPerNano
                && askedPerNano > EXCESS_OF_A_MOMENT * carriedPerNano;
        windowStart = now;
        answeredInWindow = 0;
        refusedInWindow = 0;
    }

    private void setShare(double wanted, long now) {
        share = Math.max(LEAST_SHARE, Math.min(1, wanted));
        shareSetAt = now;
    }
}
