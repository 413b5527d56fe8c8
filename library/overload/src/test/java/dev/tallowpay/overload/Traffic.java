package dev.tallowpay.overload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Open-loop calls through gates to a backend, and what became of each. */
final class Traffic {
    static final double TIMEOUT_SECONDS = 2.5;

    private static final class Fate {
        final double at;
        boolean admitted;
        double latency = Double.NaN;

        Fate(double at) {
            this.at = at;
        }
    }

    private final List<Fate> fates = new ArrayList<>();

    Traffic(
            Timeline time,
            List<Gate> gates,
            Backend backend,
            DoubleUnaryOperator perSecond,
            Supplier<Claim> claims,
            long seed) {
        var random = new SplittableRandom(seed);
        time.arrivals(perSecond, random, () -> {
            var fate = new Fate(time.seconds());
            fates.add(fate);
            if (gates.get(random.nextInt(gates.size())).enter(claims.get(), false) instanceof Gate.Permit permit) {
                fate.admitted = true;
                time.after(TIMEOUT_SECONDS, permit::failed);
                backend.submit(queued -> {
                    if (time.seconds() - fate.at < TIMEOUT_SECONDS) {
                        fate.latency = time.seconds() - fate.at;
                        permit.answered(queued);
                    }
                });
            }
        });
    }

    double goodPerSecond(double from, double to) {
        return latencies(from, to).length / (to - from);
    }

    double goodShare(double from, double to) {
        return latencies(from, to).length / (double) between(from, to).count();
    }

    long admitted(double from, double to) {
        return between(from, to).filter(fate -> fate.admitted).count();
    }

    double p99Millis(double from, double to) {
        double[] sorted = latencies(from, to);
        return 1000 * sorted[(int) (sorted.length * 0.99)];
    }

    private double[] latencies(double from, double to) {
        return between(from, to)
                .mapToDouble(fate -> fate.latency)
                .filter(Double::isFinite)
                .sorted()
                .toArray();
    }

    private Stream<Fate> between(double from, double to) {
        return fates.stream().filter(fate -> fate.at >= from && fate.at < to);
    }
}
