package dev.tallowpay.tiers;

import dev.tallowpay.overload.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. It starts below zero, as a monotonic clock may. */
final class Time implements Clock {
    private static final long START = -Duration.ofSeconds(3).toNanos();

    private record Event(long at, long serial, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::serial));
    private long now = START;
    private long serial;

    @Override
    public long nanos() {
        return now;
    }

    long millis() {
        return (now - START) / 1_000_000;
    }

    void after(Duration delay, Runnable task) {
        events.add(new Event(now + delay.toNanos(), serial++, task));
    }

    void pass(Duration span) {
        boolean[] over = {false};
        after(span, () -> over[0] = true);
        runUntil(() -> over[0]);
    }

    void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            Event event = events.remove();
            now = event.at();
            event.task().run();
        }
    }
}
