package dev.tallowpay.harness.load;

import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;

/** Begins one lane's share of a stream's requests as they fall due. */
interface Source {
    void advance(long now);

    /**
     * When a source plays, and how loud.
     *
     * @param zero time zero of the stream's rate and of aligned periods
     * @param volume multiplies the rate; takes a moment
     */
    record Span(long from, long until, long zero, LongToDoubleFunction volume) {
        /** A volume that climbs from nothing to full in the first three quarters of the time. */
        static LongToDoubleFunction climb(long from, long until) {
            return at -> Math.min(1, (at - from + 1) / 0.75 / Math.max(1, until - from));
        }
    }

    static Source of(Arrivals arrivals, Callers callers, Span span, RandomGenerator random) {
        return switch (arrivals) {
            case Arrivals.Poisson poisson -> bursts(poisson.rate(), 1, callers, span, random);
            case Arrivals.Bursty bursty -> bursts(bursty.rate(), bursty.burst(), callers, span, random);
            case Arrivals.Aligned aligned -> new OnTheDot(aligned, callers, span);
            case Arrivals.ClosedLoop loop -> closedLoop(loop, callers, span, random);
        };
    }

    private static double perSecond(Rate rate, Callers callers, Span span, long at) {
        return rate.perSecondAt(Math.max(0, at - span.zero()))
                * span.volume().applyAsDouble(at)
                * callers.crowd.share();
    }

    private static Source bursts(Rate rate, int burst, Callers callers, Span span, RandomGenerator random) {
        Schedule schedule = new Schedule(span.from(), at -> perSecond(rate, callers, span, at) / burst, random);
        return now -> {
            long until = Math.min(now, span.until() - 1);
            for (long at = schedule.next(until); at != Schedule.NOT_YET; at = schedule.next(until)) {
                for (int i = 0; i < burst; i++) {
                    callers.begin(callers.anyDevice(), at);
                }
            }
        };
    }

    private static Source closedLoop(Arrivals.ClosedLoop loop, Callers callers, Span span, RandomGenerator random) {
        Lane lane = callers.spell.lane;
        int lanesWithDevices = Math.min(lane.turns(), callers.crowd.population.devices());
        long pause = loop.pause().toNanos();
        class Caller extends Timers.Timer {
            private long dueAt;

            void askAt(long at) {
                dueAt = at;
                if (at < span.until()) {
                    lane.timers.set(this, at);
                }
            }

            @Override
            void fire() {
                callers.begin(callers.anyDevice(), dueAt, () -> askAt(System.nanoTime() + pause));
            }
        }
        for (int caller = lane.turn(); caller < loop.callers(); caller += lanesWithDevices) {
            new Caller().askAt(span.from() + random.nextLong(pause + 1));
        }
        return _ -> {};
    }

    /** Plans each period's requests in time for the device whose clock is furthest ahead. */
    final class OnTheDot implements Source {
        private final Arrivals.Aligned arrivals;
        private final Callers callers;
        private final Span span;
        private final long period;
        private final long lead;
        private long boundary;
        private double owed;

        private OnTheDot(Arrivals.Aligned arrivals, Callers callers, Span span) {
            this.arrivals = arrivals;
            this.callers = callers;
            this.span = span;
            period = arrivals.period().toNanos();
            lead = callers.crowd.population.link().clockOffset().toNanos();
            boundary = span.zero() + Math.ceilDiv(span.from() - span.zero(), period) * period;
        }

        @Override
        public void advance(long now) {
            for (; boundary - lead <= now && boundary < span.until(); boundary += period) {
                for (owed += perSecond(arrivals.rate(), callers, span, boundary) * period / 1e9; owed >= 1; owed--) {
                    int device = callers.anyDevice();
                    long ahead = callers.crowd.clocks.aheadNanos(callers.crowd.shopper(device));
                    long at = Math.max(boundary - ahead, Math.min(now, boundary));
                    callers.spell.lane.timers.set(Timers.of(() -> callers.begin(device, at)), at);
                }
            }
        }
    }
}
