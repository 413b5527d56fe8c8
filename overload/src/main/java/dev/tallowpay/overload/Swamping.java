package dev.tallowpay.overload;

import java.time.Duration;

/**
 * Lowers the queueing targets of an edge that is asked for far more than it has lately carried. A deep queue rides out
 * bursts and fills batches, which is worth its delay while that saves refusals. When a quarter of the calls must be refused
 * anyway, it only slows the rest.
 *
 * <p>Demand is held against the best recent throughput and not the present one, so a fault, which lowers throughput
 * under a demand that used to fit, is never taken for swamping. All the limits of an edge share one, so that their targets
 * keep their order. Not thread-safe.
 */
public final class Swamping {
    /** A cold cluster may carry only two thirds of a load that it will soon manage, and needs its deep queues then. */
    private static final double EXCESS_TO_BEGIN = 2;

    private static final double EXCESS_TO_GO_ON = 1.3;
    private static final double TARGET_SHARE = 0.5;
    private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
    private static final double SMOOTHING_NANOS = 0.5e9;

    /** The best throughput is one that was kept up for seconds: single moments reach twice as much. */
    private static final double SUSTAINING_NANOS = 4e9;

    private static final double MEMORY_NANOS = 300e9;

    /** Throughput this far below the best shows a queue that is not of our making, which no lower limit will shorten. */
    private static final double COLLAPSE = 0.25;

    /** After a collapse; and at the start, when an edge has not yet seen what it can carry. */
    private static final long PAUSE_NANOS = Duration.ofSeconds(20).toNanos();

    private long windowStart;
    private long answeredInWindow;
    private long refusedInWindow;
    private double carriedPerNano;
    private double sustainedPerNano;
    private double askedPerNano;
    private double bestPerNano;
    private long restingUntil;
    private final long knownFrom;
    private boolean swamped;

    public Swamping(Clock clock) {
        this.windowStart = clock.nanos();
        this.restingUntil = windowStart;
        this.knownFrom = windowStart + PAUSE_NANOS;
    }

    /** Counts calls that one limit has seen since it last asked, and returns what to multiply its target by. */
    double targetShare(long now, int answered, int refused) {
        answeredInWindow += answered;
        refusedInWindow += refused;
        if (now - windowStart >= WINDOW_NANOS) {
            endWindow(now);
        }
        return lowering(now) ? TARGET_SHARE : 1;
    }

    private boolean lowering(long now) {
        return swamped && now - restingUntil >= 0;
    }

    private void endWindow(long now) {
        double elapsed = (double) (now - windowStart);
        double weight = Math.min(1, elapsed / SMOOTHING_NANOS);
        carriedPerNano += weight * (answeredInWindow / elapsed - carriedPerNano);
        askedPerNano += weight * ((answeredInWindow + refusedInWindow) / elapsed - askedPerNano);
        sustainedPerNano += Math.min(1, elapsed / SUSTAINING_NANOS) * (carriedPerNano - sustainedPerNano);
        bestPerNano = Math.max(sustainedPerNano, bestPerNano * Math.exp(-elapsed / MEMORY_NANOS));
        if (lowering(now) && carriedPerNano < COLLAPSE * bestPerNano) {
            restingUntil = now + PAUSE_NANOS;
        }
        boolean begins = askedPerNano > EXCESS_TO_BEGIN * bestPerNano && now - knownFrom >= 0;
        swamped = (swamped || begins) && askedPerNano > EXCESS_TO_GO_ON * Math.max(bestPerNano, carriedPerNano);
        windowStart = now;
        answeredInWindow = 0;
        refusedInWindow = 0;
    }
}
