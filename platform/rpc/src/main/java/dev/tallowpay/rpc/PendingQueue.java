package dev.tallowpay.rpc;

import dev.tallowpay.overload.ByteAllowance;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RateMeter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Where calls wait that a node has accepted and cannot pass on yet: those that arrived in a bunch, as they do
 * when a slow link or a paused node catches up, and those that found the way ahead closed. Passed on at once
 * they would break the bound on amplification. So they go on in the place of retries, a few for each first
 * attempt that comes on time, and in the place of first attempts that stay away.
 */
final class PendingQueue {
    /** A link that gains this much moves 1.5% of a second's traffic, on top of a full share of retries. */
    private static final long EARLY_NANOS = Duration.ofMillis(15).toNanos();

    /** Callers stop sending after this long a silence, so a backlog that follows one seldom spans more. */
    private static final long BACKLOG_NANOS = Duration.ofMillis(150).toNanos();

    private static final long PEAK_MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

    /** Of the room that there seems to be, this much is used. The rest absorbs chance. */
    private static final double MARGIN = 0.9;

    /** A shortfall of first attempts is taken for chance up to this many ticks' worth, or this many calls. */
    private static final int CHANCE_TICKS = 3;

    private static final int CHANCE_CALLS = 16;

    /** With no first attempt for this long there is no traffic to amplify, and a call leaves at every tick. */
    private static final long DESERTED_NANOS = Duration.ofMillis(200).toNanos();

    /** A call's context, its callbacks and its place in the queue, rounded up. */
    static final int BYTES_BESIDE_BODY = 512;

    private static final Duration TICK = Duration.ofMillis(20);

    private record Held(Deadline deadline, int bodyBytes, Runnable start) {}

    private final Loop loop;
    private final ByteAllowance room;
    private final Queue<Held> waiting = new ArrayDeque<>();
    private final RateMeter firstAttempts;
    private long peakLateNanos;
    private long peakAt;
    private double credit;
    private double missing;

    /** First attempts as they came before calls had to wait. Since then, the waiting ones keep them away. */
    private double usualPerTick;

    private boolean ticking;

    PendingQueue(Loop loop, ByteAllowance room) {
        this.loop = loop;
        this.room = room;
        this.firstAttempts = new RateMeter(loop.nanos());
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

    /** Keeps a call for later, unless the node has no room for it. */
    boolean hold(Deadline deadline, int bodyBytes, Runnable start) {
        if (!room.fits(BYTES_BESIDE_BODY + bodyBytes, 1)) {
            return false;
        }
        room.add(BYTES_BESIDE_BODY + bodyBytes);
        waiting.add(new Held(deadline, bodyBytes, start));
        if (!ticking) {
            ticking = true;
            credit = 0;
            usualPerTick = perTick(firstAttempts.perSecond(loop.nanos()));
            missing = -chance();
            loop.after(TICK, this::tick);
        }
        return true;
    }

    private static double perTick(double perSecond) {
        return MARGIN * perSecond * TICK.toNanos() / 1e9;
    }

    /** While it is, the room for retries is taken. */
    boolean occupied() {
        return !waiting.isEmpty();
    }

    void onFirstAttempt(double retryShare) {
        firstAttempts.record(loop.roughClock().nanos());
        if (occupied()) {
            missing--;
            credit += retryShare * MARGIN;
            release();
        }
    }

    private void release() {
        while (credit >= 1 && occupied()) {
            credit--;
            startNext();
        }
    }

    /** These will only be refused, so they need no room, and must not keep it from retries. */
    private void dismissExpired(long now) {
        while (occupied() && waiting.element().deadline.expiredAt(now)) {
            startNext();
        }
    }

    private void startNext() {
        Held next = waiting.remove();
        room.add(-BYTES_BESIDE_BODY - next.bodyBytes);
        next.start.run();
    }

    private double chance() {
        return Math.max(CHANCE_CALLS, CHANCE_TICKS * usualPerTick);
    }

    /** Held calls fill their callers' limits, so the first attempts that would pay for them may never come. */
    private void tick() {
        long now = loop.nanos();
        dismissExpired(now);
        missing = Math.max(missing + usualPerTick, -chance());
        credit += Math.max(firstAttempts.nanosSinceLast(now) > DESERTED_NANOS ? 1 : 0, missing);
        missing = Math.min(0, missing);
        release();
        credit = Math.min(credit, 1);
        if (occupied()) {
            loop.after(TICK, this::tick);
        } else {
            ticking = false;
        }
    }
}
