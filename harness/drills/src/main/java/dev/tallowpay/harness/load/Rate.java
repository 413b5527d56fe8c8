package dev.tallowpay.harness.load;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests a second over time: straight lines between points, level before the first and after the
 * last. Two points at the same time make a step.
 *
 * @param period after which the line begins again; null if it never does
 */
public record Rate(List<Point> points, @Nullable Duration period) {
    /** The rate at a time since the run's start. */
    public record Point(Duration at, double perSecond) {
        public Point {
            Require.that(perSecond >= 0 && perSecond <= 1e8, "a rate must be between 0 and 100 million a second");
        }
    }

    public Rate {
        points = List.copyOf(points);
        Require.that(!points.isEmpty(), "a rate needs at least one point");
        Require.that(
                period == null
                        || (period.isPositive()
                                && period.compareTo(points.getLast().at()) >= 0),
                "a rate can repeat only after its last point");
        for (int i = 1; i < points.size(); i++) {
            Require.that(
                    points.get(i).at().compareTo(points.get(i - 1).at()) >= 0,
                    "the points of a rate must be in order of time");
        }
    }

    public Rate(List<Point> points) {
        this(points, null);
    }

    public static Rate steady(double perSecond) {
        return new Rate(List.of(new Point(Duration.ZERO, perSecond)));
    }

    double firstPerSecond() {
        return perSecondAt(0);
    }

    double peakPerSecond() {
        return points.stream().mapToDouble(Point::perSecond).max().orElseThrow();
    }

    double perSecondAt(long sinceStartNanos) {
        long nanos = period == null ? sinceStartNanos : sinceStartNanos % period.toNanos();
        Point before = points.getFirst();
        if (nanos < before.at().toNanos()) {
            return before.perSecond();
        }
        for (Point point : points) {
            long to = point.at().toNanos();
            if (nanos < to) {
                long from = before.at().toNanos();
                return before.perSecond() + (point.perSecond() - before.perSecond()) * (nanos - from) / (to - from);
            }
            before = point;
        }
        return before.perSecond();
    }
}
