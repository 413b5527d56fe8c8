package dev.tallowpay.rpc;

import dev.tallowpay.overload.Deadline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Where calls wait that arrived in a bunch, as they do when a slow link or a paused node catches up.
 * Passed on at once they would break the bound on amplification, and refused they would be refused
 * late. So they go on in the place of retries: a few for each first attempt that comes on time.
 */
final class Siding {
    /** A link that gains this much moves 1.5% of a second's traffic, on top of a full share of retries. */
    private static final long EARLY_NANOS = Duration.ofMillis(15).toNanos();

    /** Callers stop sending after this long a silence, so a backlog that follows one seldom spans more. */
    private static final long BACKLOG_NANOS = Duration.ofMillis(150).toNanos();

    private static final long PEAK_MEMORY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final double RELEASE_SHARE = 0.15;
    private static final int CAPACITY = 8_192;

    /** With no first attempts to pay for them, calls still leave at this pace. */
    private static final Duration TRICKLE = Duration.ofMillis(20);

    private record Held(Deadline deadline, Runnable start) {}

    private final Loop loop;
    private final Queue<Held> waiting = new ArrayDeque<>();
    private long peakLateNanos;
    private long peakAt;
    private double credit;
    private boolean trickling;

    Siding(Loop loop) {
        this.loop = loop;
    }

    /**
     * Whether a call is part of a bunch. Calls that are all equally late are not: they come at their usual rate.
     *
     * @param lateNanos how much longer than its link's recent best it took to be read; negative if less
     */
    boolean isBunched(long lateNanos, long now) {
        if (lateNanos > peakLateNanos || now - peakAt > PEAK_MEMORY_NANOS) {
            peakLateNanos = lateNanos;
            peakAt = now;
        }
        return lateNanos < -EARLY_NANOS || (lateNanos > BACKLOG_NANOS && lateNanos < peakLateNanos - BACKLOG_NANOS);
    }

    /** Keeps a call for later, unless the siding is full. */
    boolean hold(Deadline deadline, Runnable start) {
        if (waiting.size() == CAPACITY) {
            return false;
        }
        waiting.add(new Held(deadline, start));
        keepTrickling();
        return true;
    }

    /** While it is, the room for retries is taken. */
    boolean occupied() {
        return !waiting.isEmpty();
    }

    void onFirstAttempt() {
        credit = occupied() ? credit + RELEASE_SHARE : 0;
        if (credit >= 1) {
            credit--;
            waiting.remove().start.run();
        }
    }

    /** These will only be refused, so they need no room, and must not keep it from retries. */
    private void dismissExpired() {
        while (occupied() && waiting.element().deadline.expiredAt(loop.nanos())) {
            waiting.remove().start.run();
        }
    }

    private void keepTrickling() {
        if (occupied() && !trickling) {
            trickling = true;
            loop.after(TRICKLE, () -> {
                trickling = false;
                dismissExpired();
                if (occupied()) {
                    waiting.remove().start.run();
                }
                keepTrickling();
            });
        }
    }
}
