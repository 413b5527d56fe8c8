package dev.tallowpay.control.sim;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Virtual time and the one source of chance, so that a seed replays exactly. {@code -Dsim.shift=N} gives every scenario another. */
final class World {
    static final long MILLIS = 1_000_000;
    static final long SECONDS = 1_000 * MILLIS;

    private record Event(long at, long order, Runnable action) {}

    final SplittableRandom random;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final boolean traced = Boolean.getBoolean("sim.trace");
    private long now;
    private long order;

    World(long seed) {
        random = new SplittableRandom(seed + Long.getLong("sim.shift", 0));
    }

    long now() {
        return now;
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Spread evenly over the orders of magnitude between the two. */
    long between(long least, long most) {
        return (long) (least * Math.pow((double) most / least, random.nextDouble()));
    }

    void after(long nanos, Runnable action) {
        events.add(new Event(now + nanos, order++, action));
    }

    void every(long nanos, Runnable action) {
        after(nanos, () -> {
            action.run();
            every(nanos, action);
        });
    }

    void runFor(long nanos) {
        long end = now + nanos;
        while (!events.isEmpty() && events.element().at() <= end) {
            Event event = events.remove();
            now = event.at();
            event.action().run();
        }
        now = end;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    void trace(String event, Object... details) {
        if (traced) {
            System.out.printf(Locale.ROOT, "%8.3f %s%n", (double) now / SECONDS, event.formatted(details));
        }
    }
}
