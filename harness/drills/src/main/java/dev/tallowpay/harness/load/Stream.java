package dev.tallowpay.harness.load;

import java.util.function.ToDoubleFunction;

/** One source of organic requests. */
public record Stream(String name, Population population, Arrivals arrivals, Mix mix, Shape shape, KeyMisuse keys) {
    /** Poisson arrivals at a steady rate, with the default shape and well-behaved keys. */
    public static Stream steady(String name, Population population, double perSecond, Mix mix) {
        return new Stream(
                name, population, new Arrivals.Poisson(Rate.steady(perSecond)), mix, Shape.DEFAULT, KeyMisuse.NONE);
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
