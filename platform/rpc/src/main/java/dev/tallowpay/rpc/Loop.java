package dev.tallowpay.rpc;

import dev.tallowpay.overload.Clock;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * The one thread that owns a node's sockets and state. A node that needs more CPU is several nodes.
 * Only {@link #execute} and {@link #nanos} may be called from other threads.
 *
 * <p>The loop works in turns: read every socket, run tasks, run the {@link #atEndOfTurn} actions,
 * write. Whatever one turn produces for one peer leaves in one system call.
 */
public interface Loop extends Clock, Executor {
    /**
     * The time at which this turn, task or read of a link began, or later. It costs far less than {@link #nanos}, and does
     * for rates, ages and latencies. Work must never be started on its word that a deadline has not passed.
     */
    default Clock roughClock() {
        return this;
    }

    /**
     * The time to check a deadline against: at most a few calls and under a millisecond behind {@link #nanos}, after any pause
     * too. {@link #roughClock} goes on from it. Only for the loop's own thread.
     */
    default long renewClock() {
        return nanos();
    }

    /** Whether more time may have passed since that instant than {@link #nanos} shows, as when a virtual machine was paused. */
    default boolean missedTimeSince(long instant) {
        return false;
    }

    void after(Duration delay, Runnable task);

    /**
     * Runs the task with at least {@code period} between runs; it does not catch up after a pause. Periods of whole half
     * seconds share their wake-ups.
     */
    void every(Duration period, Runnable task);

    /**
     * Runs the task when the clock is next at {@code phase}, from 0 to 1, of a {@code period}. The nodes of one machine
     * share that clock, so what they all send each other then costs each of them one wake-up.
     */
    default void atNextBeat(Duration period, double phase, Runnable task) {
        long length = period.toNanos();
        after(Duration.ofNanos(length - Math.floorMod(nanos() - (long) (phase * length), length)), task);
    }

    default void atEveryBeat(Duration period, double phase, Runnable task) {
        atNextBeat(period, phase, () -> {
            task.run();
            atEveryBeat(period, phase, task);
        });
    }

    /** Runs the action once, when this turn has read all its input. This is where batches are sealed. */
    void atEndOfTurn(Runnable action);

    /**
     * When the previous turn began to look for input. Whatever is read in this turn arrived after
     * that, unless the previous turn left it unread.
     */
    long previousPoll();

    /** How short this loop or its machine is of CPU, from 0 to 1, and so how much latency a larger batch is worth. */
    default double pressure() {
        return 1;
    }

    /** The part of {@link #pressure} that is the machine's; 0 if the loop does not watch that. */
    default double machinePressure() {
        return 0;
    }

    /** The same object on each call, unless the cluster has none. */
    default Beat beat() {
        return Beat.none();
    }

    /**
     * From now on, no sleep leaves {@link #previousPoll} older than this; zero lifts the limit. Unlike a timer, that costs
     * nothing while the loop turns anyway.
     */
    void limitPollAge(Duration longest);

    /** For registering further epoll channels with this loop. */
    EventLoop netty();
}
