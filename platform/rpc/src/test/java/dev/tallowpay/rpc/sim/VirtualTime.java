package dev.tallowpay.rpc.sim;

import dev.tallowpay.overload.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Time that moves only when a test says so. Tasks that are due together run in the order in which they were set. */
public final class VirtualTime implements Clock {
    private record Event(long at, long serial, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::serial));
    private final long start;
    private long now;
    private long serial;

    public VirtualTime() {
        this(0);
    }

    /** A monotonic clock may start anywhere, below zero too. */
    public VirtualTime(long startNanos) {
        start = startNanos;
        now = startNanos;
    }

    @Override
    public long nanos() {
        return now;
    }

    public long elapsedMillis() {
        return (now - start) / 1_000_000;
    }

    public void at(long nanos, Runnable task) {
        events.add(new Event(Math.max(now, nanos), serial++, task));
    }

    public void after(Duration delay, Runnable task) {
        at(now + delay.toNanos(), task);
    }

    /** Whether no task is waiting for its time. */
    public boolean idle() {
        return events.isEmpty();
    }

    public void pass(Duration span) {
        runUntil(now + span.toNanos());
    }

    public void runUntil(long nanos) {
        runUntil(() -> idle() || events.element().at() > nanos);
        now = nanos;
    }

    /** Throws if the tasks run out first. */
    public void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            Event event = events.remove();
            now = event.at();
            event.task().run();
        }
    }
}
