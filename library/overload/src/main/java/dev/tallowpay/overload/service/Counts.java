package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Gate;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** The metrics of one door or route. Thread-safe. */
final class Counts {
    private final Runnable first;
    private final Runnable retry;
    private final List<Runnable> refused;

    Counts(Meters meters, String side, String name, Gate gate) {
        String prefix = "tallowpay.guard." + side;
        Function<String, Runnable> calls =
                decision -> meters.counter(prefix + ".calls", Map.of("name", name, "decision", decision));
        first = calls.apply("admitted");
        retry = calls.apply("admitted_retry");
        refused = Arrays.stream(Trouble.values())
                .map(trouble -> calls.apply(trouble.name().toLowerCase(Locale.ROOT)))
                .toList();
        Map<String, String> tags = Map.of("name", name);
        meters.gauge(prefix + ".limit", tags, gate::limit);
        meters.gauge(prefix + ".in.flight", tags, gate::inFlight);
        meters.gauge(prefix + ".stalled", tags, () -> gate.stalled() ? 1 : 0);
    }

    void admitted(boolean isRetry) {
        (isRetry ? retry : first).run();
    }

    void refused(Trouble trouble) {
        refused.get(trouble.ordinal()).run();
    }
}
