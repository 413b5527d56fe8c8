package dev.tallowpay.harness.load;

/** One source of organic requests. */
public record Stream(String name, Population population, Arrivals arrivals, Mix mix, Shape shape, KeyMisuse keys) {
    /** Poisson arrivals at a steady rate, with the default shape and well-behaved keys. */
    public static Stream steady(String name, Population population, double perSecond, Mix mix) {
        return new Stream(
                name, population, new Arrivals.Poisson(Rate.steady(perSecond)), mix, Shape.DEFAULT, KeyMisuse.NONE);
    }
}
