package dev.tallowpay.harness.drill;

import dev.tallowpay.harness.load.Progress;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Shows the rates since its last line. */
final class ProgressLine {
    static final Duration PERIOD = Duration.ofSeconds(2);

    private final Supplier<Progress> totals;
    private final long zeroNanos;
    private final Consumer<String> out;
    private Progress last = Progress.none();
    private double lastS;

    ProgressLine(Supplier<Progress> totals, long zeroNanos, Consumer<String> out) {
        this.totals = totals;
        this.zeroNanos = zeroNanos;
        this.out = out;
    }

    void print() {
        Progress now = totals.get();
        double nowS = (System.nanoTime() - zeroNanos) / 1e9;
        double spanS = nowS - lastS;
        if (spanS > PERIOD.toSeconds() / 2.0) {
            out.accept(String.format(
                    Locale.ROOT,
                    "%6.1f s  organic %,8.0f/s   attempts %,8.0f/s   good %,8.0f/s   p50 %4.0f ms   p99 %4.0f ms",
                    nowS,
                    (now.organic() - last.organic()) / spanS,
                    (now.attempts() - last.attempts()) / spanS,
                    (now.good() - last.good()) / spanS,
                    now.latencyMsSince(last, 50),
                    now.latencyMsSince(last, 99)));
        }
        last = now;
        lastS = nowS;
    }
}
