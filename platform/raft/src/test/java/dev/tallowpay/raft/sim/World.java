package dev.tallowpay.raft.sim;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Virtual time and the one source of chance, so that a seed replays exactly. */
final class World {
    static final long MILLIS = 1_000_000;

    private static final int MOST_EVENTS = 200_000;

    private record Event(long at, long order, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final SplittableRandom random;
    private long now;
    private long order;

    World(long seed) {
        random = new SplittableRandom(seed);
    }

    long nanos() {
        return now;
    }

    SplittableRandom random() {
        return random;
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Nanoseconds, spread evenly over the orders of magnitude between the two. */
    long between(double minMillis, double maxMillis) {
        return (long) (MILLIS * minMillis * Math.pow(maxMillis / minMillis, random.nextDouble()));
    }

    void after(long nanos, Runnable action) {
        Judge.require(events.size() < MOST_EVENTS, "a storm of messages");
        events.add(new Event(now + nanos, order++, action));
    }

    void runFor(long millis) {
        long end = now + millis * MILLIS;
        while (!events.isEmpty() && events.element().at() <= end) {
            Event event = events.remove();
            now = event.at();
            event.action().run();
        }
        now = end;
    }
}
