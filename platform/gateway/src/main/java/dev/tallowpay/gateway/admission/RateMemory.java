package dev.tallowpay.gateway.admission;

import java.time.Duration;
import java.util.function.BiConsumer;

/** Carries the usual rate of traffic across a restart. Losing it costs only a hold on the first surge. */
public interface RateMemory {
    RateMemory NONE = new RateMemory() {
        @Override
        public void recall(BiConsumer<Double, Duration> found) {}

        @Override
        public void save(double perSecond) {}
    };

    /** Gives the last rate saved, and how long ago that was, if there is one. */
    void recall(BiConsumer<Double, Duration> found);

    /** Must not block. */
    void save(double perSecond);
}
