package dev.tallowpay.overload;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;

/** Four callers with a gate each, for tests to put in front of a backend. */
final class Rig {
    static final Duration TARGET = Duration.ofMillis(40);

    final Timeline time = new Timeline();
    final SplittableRandom random;
    private final BiFunction<Duration, Clock, ConcurrencyLimit> limits;

    Rig(BiFunction<Duration, Clock, ConcurrencyLimit> limits, long seed) {
        this.limits = limits;
        this.random = new SplittableRandom(seed);
    }

    List<Gate> gates(Duration target) {
        return Stream.generate(() -> new Gate(limits.apply(target, time), time))
                .limit(4)
                .toList();
    }

    /** A backend that serves {@code capacity} calls a second, each in about {@code seconds}. */
    Backend backend(int capacity, double seconds) {
        return new Backend(time, (int) Math.round(capacity * seconds), () -> around(seconds));
    }

    double around(double seconds) {
        return seconds * random.nextDouble(0.9, 1.1);
    }

    Traffic send(Backend backend, DoubleUnaryOperator perSecond) {
        return send(gates(TARGET), backend, perSecond, Claim.ANONYMOUS);
    }

    Traffic send(List<Gate> gates, Backend backend, DoubleUnaryOperator perSecond, Claim claim) {
        return new Traffic(time, gates, backend, perSecond, () -> claim, random.nextLong());
    }
}
