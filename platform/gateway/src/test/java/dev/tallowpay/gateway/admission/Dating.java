package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;

import dev.tallowpay.overload.Arrival;
import java.util.SplittableRandom;

/** What the callers of a {@link SimulatedDrill} say of when their requests began. */
enum Dating {
    NOBODY,
    ALL,
    /** Every other caller, whatever its manner. */
    HALF,
    /** A fifth of the clocks are up to 10 s off. */
    WRONG_CLOCKS,
    /** All requests are 300 to 500 ms old when they leave. */
    SLOW_LINKS,
    /** Their ages lie anywhere from 20 to 900 ms, as when each device must connect first. */
    UNEVEN_LINKS,
    /** Keys are made up to 20 s before their requests. */
    OLD_KEYS,
    /** The gateways' clocks are 3 s behind. */
    GATEWAYS_BEHIND,
    /** They step 5 s ahead, 12 s after the start. */
    GATEWAYS_STEP;

    /** The {@link Arrival#ageNanos} of an attempt that arrives now. */
    long ageNanos(long key, long began, long now) {
        var own = new SplittableRandom(key);
        long age = now - began;
        return switch (this) {
            case NOBODY -> Arrival.UNDATED;
            case ALL -> age;
            case HALF -> own.nextBoolean() ? age : Arrival.UNDATED;
            case WRONG_CLOCKS -> own.nextInt(5) == 0 ? age + own.nextLong(-10 * SECOND, 10 * SECOND) : age;
            case SLOW_LINKS -> age + own.nextLong(3 * SECOND / 10, SECOND / 2);
            case UNEVEN_LINKS -> age + own.nextLong(SECOND / 50, 9 * SECOND / 10);
            case OLD_KEYS -> age + own.nextLong(20 * SECOND);
            case GATEWAYS_BEHIND -> age - 3 * SECOND;
            case GATEWAYS_STEP -> now < 12 * SECOND ? age : age + 5 * SECOND;
        };
    }
}
