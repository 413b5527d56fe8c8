package dev.tallowpay.overload;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;

/** Virtual time: a clock, and the events that move it. */
final class Timeline implements Clock {
    private record Event(long at, long order, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private long now;
    private long order;

    @Override
    public long nanos() {
        return now;
    }

    double seconds() {
        return now / 1e9;
    }

    void after(double seconds, Runnable action) {
        events.add(new Event(now + (long) (seconds * 1e9), order++, action));
    }

    /** Poisson arrivals at a rate that may depend on the time in seconds. */
    void arrivals(DoubleUnaryOperator perSecond, SplittableRandom random, Runnable arrival) {
        after(random.nextExponential() / perSecond.applyAsDouble(seconds()), () -> {
            arrival.run();
            arrivals(perSecond, random, arrival);
        });
    }

    void runUntil(double seconds) {
        long end = (long) (seconds * 1e9);
        for (Event next = events.peek(); next != null && next.at <= end; next = events.peek()) {
            events.remove();
            now = next.at;
            next.action.run();
        }
        now = end;
    }
}
