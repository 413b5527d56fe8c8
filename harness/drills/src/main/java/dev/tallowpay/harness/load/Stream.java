package dev.tallowpay.harness.load;

import java.time.Duration;
import java.util.function.ToDoubleFunction;

/** One source of organic requests. */
public record Stream(String name, Population population, Arrivals arrivals, Mix mix, Shape shape, KeyMisuse keys) {
    /** Poisson arrivals at a steady rate, with the default shape and well-behaved keys. */
    public static Stream steady(String name, Population population, double perSecond, Mix mix) {
        return new Stream(
                name, population, new Arrivals.Poisson(Rate.steady(perSecond)), mix, Shape.DEFAULT, KeyMisuse.NONE);
    }

    /** The most HTTP/1.1 connections that it can have at once: one for each attempt that waits out its deadline. */
    double mostHttp1Connections() {
        if (!(population.client() instanceof Client.Foreign foreign && foreign.reconnects())) {
            return 0;
        }
        Duration attempts = population
                .deadline()
                .plusSeconds(1)
                .multipliedBy(foreign.retryAfter().size() + 1L);
        long heldMillis = Math.min(
                attempts.toMillis(),
                population.patience().most().plus(population.deadline()).toMillis());
        return weight(rate -> rate.peakPerSecond() * heldMillis / 1e3)
                * (1 + foreign.submitsTwiceShare() + foreign.paysAgainShare());
    }

    /** Its size beside other streams: a reading of its rate, or its number of callers. Never zero. */
    double weight(ToDoubleFunction<Rate> reading) {
        return Math.max(
                Double.MIN_NORMAL,
                switch (arrivals) {
                    case Arrivals.Poisson poisson -> reading.applyAsDouble(poisson.rate());
                    case Arrivals.Bursty bursty -> reading.applyAsDouble(bursty.rate());
                    case Arrivals.Aligned aligned -> reading.applyAsDouble(aligned.rate());
                    case Arrivals.ClosedLoop loop -> loop.callers();
                });
    }
}
