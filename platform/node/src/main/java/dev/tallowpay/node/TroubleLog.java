package dev.tallowpay.node;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Policy;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Logs the start and the end of each stall and ceiling. It looks now and then, so that no request pays for it, and has one
 * line for all the shards of a flow.
 */
final class TroubleLog {
    static final Duration PERIOD = Duration.ofSeconds(1);

    private static final int SHARDS_SHOWN = 8;

    private record Trouble(String name, Flow flow) {}

    private record Start(long nanos, Map<String, Double> failures) {}

    private final Supplier<Map<String, Double>> failures;
    private final BiConsumer<Level, String> log;
    private final Map<Trouble, Start> open = new HashMap<>();

    /** @param failures the totals of {@link Shedding} */
    TroubleLog(Supplier<Map<String, Double>> failures, BiConsumer<Level, String> log) {
        this.failures = failures;
        this.log = log;
    }

    /** @param ceilings the reason for each */
    void look(long now, List<Policy.Stall> stalls, Map<Flow, String> ceilings) {
        Map<Trouble, String> reasons = new HashMap<>();
        stalls.stream()
                .collect(Collectors.groupingBy(stall -> new Trouble(
                        "stall of %s calls to the %s tier"
                                .formatted(stall.flow().label(), stall.to().label()),
                        stall.flow())))
                .forEach((trouble, routes) -> reasons.put(trouble, "none is answered for " + shardsOf(routes)));
        ceilings.forEach(
                (flow, reason) -> reasons.put(new Trouble("ceiling on " + flow.label() + " requests", flow), reason));
        if (reasons.keySet().equals(open.keySet())) {
            return;
        }
        Map<String, Double> totals = failures.get();
        for (Trouble trouble : List.copyOf(open.keySet())) {
            if (!reasons.containsKey(trouble)) {
                logEnd(trouble, requireNonNull(open.remove(trouble)), now, totals);
            }
        }
        reasons.forEach((trouble, reason) -> {
            if (open.putIfAbsent(trouble, new Start(now, totals)) == null) {
                log.accept(Level.WARNING, "a " + trouble.name() + " has begun: " + reason);
            }
        });
    }

    private void logEnd(Trouble trouble, Start start, long now, Map<String, Double> totals) {
        Map<String, Long> failed = new TreeMap<>();
        totals.forEach((cause, total) -> {
            long count = Math.round(total - start.failures().getOrDefault(cause, 0.0));
            if (count > 0 && cause.startsWith(trouble.flow().label())) {
                failed.put(cause, count);
            }
        });
        log.accept(
                Level.INFO,
                String.format(
                        Locale.ROOT,
                        "the %s has ended after %.1f s; unanswered meanwhile: %s",
                        trouble.name(),
                        (now - start.nanos()) / 1e9,
                        failed.isEmpty() ? "none" : failed));
    }

    private static String shardsOf(List<Policy.Stall> routes) {
        return "shards "
                + routes.stream()
                        .map(Policy.Stall::shard)
                        .sorted()
                        .limit(SHARDS_SHOWN)
                        .toList()
                + (routes.size() > SHARDS_SHOWN ? " and " + (routes.size() - SHARDS_SHOWN) + " more" : "");
    }
}
