package dev.tallowpay.harness.load;

import java.time.Duration;

/** When a stream's requests begin. All but {@link ClosedLoop} take no notice of answers. */
public sealed interface Arrivals {
    /** Independent arrivals. */
    record Poisson(Rate rate) implements Arrivals {}

    /** Bursts at random times, each of {@code burst} requests at once; {@code rate} counts requests. */
    record Bursty(Rate rate, int burst) implements Arrivals {
        public Bursty {
            Require.between("a burst", burst, 1, 1_000_000);
        }
    }

    /**
     * All of a period's requests begin as the period does, by each device's own clock: a timer set for
     * the top of the minute. {@link Link#clockOffset} spreads them.
     */
    record Aligned(Rate rate, Duration period) implements Arrivals {
        public Aligned {
            Require.positive("period", period);
        }
    }

    /** A fixed number of callers, each of which pauses after an answer and then asks again. */
    record ClosedLoop(int callers, Duration pause) implements Arrivals {
        public ClosedLoop {
            Require.between("callers", callers, 1, 1_000_000);
            Require.that(!pause.isNegative(), "pause must not be negative");
        }
    }
}
