package dev.tallowpay.cluster.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tallowpay.cluster.layout.Slot;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How far the load could grow before an event loop or a host's CPUs are full. It takes the cost of a request for fixed.
 * That cost falls as batches fill, so the estimate errs low. journal/headroom.md has the reasons for both limits.
 */
public final class Headroom {
    private static final double FULL_LOOP = 0.9;

    /** Threads queue for a core before all cores are busy. */
    private static final double FULL_HOST = 0.75;

    /** Beyond this, the reading is mostly of what nodes do without any load. */
    private static final int MOST_TOLD = 10;

    private record Use(String of, double busy, double full) {
        double room() {
            return full / busy;
        }
    }

    private Headroom() {}

    /** A sentence, from two answers of each node to {@code status}. Empty if no node gave both with its times. */
    public static Optional<String> between(Map<Slot, JsonNode> before, Map<Slot, JsonNode> after) {
        return before.entrySet().stream()
                .flatMap(first -> uses(
                        first.getKey(),
                        first.getValue(),
                        after.getOrDefault(first.getKey(), MissingNode.getInstance())))
                .min(Comparator.comparingDouble(Use::room))
                .map(Headroom::sentence);
    }

    private static Stream<Use> uses(Slot node, JsonNode before, JsonNode after) {
        if (!before.has("cpu") || !after.has("cpu") || !before.path("pid").equals(after.path("pid"))) {
            return Stream.empty();
        }
        double elapsed = rise("at_ns", before, after);
        return Stream.of(
                new Use("the loop of " + node.name(), rise("loop_ns", before, after) / elapsed, FULL_LOOP),
                new Use(
                        "the CPUs of " + node.name() + ", on " + node.host().name(),
                        Math.max(0, 1 - rise("idle_ns", before, after) / elapsed),
                        FULL_HOST));
    }

    private static long rise(String total, JsonNode before, JsonNode after) {
        return after.path("cpu").path(total).asLong()
                - before.path("cpu").path(total).asLong();
    }

    private static String sentence(Use tightest) {
        if (tightest.room() > MOST_TOLD) {
            return "Headroom: over " + MOST_TOLD + " times this load, by CPU.";
        }
        return String.format(
                Locale.ROOT,
                "Headroom: %s, by CPU. The tightest: %s, %.0f%% busy.",
                tightest.room() < 1.05 ? "none" : String.format(Locale.ROOT, "%.1f times this load", tightest.room()),
                tightest.of(),
                100 * Math.min(1, tightest.busy()));
    }
}
