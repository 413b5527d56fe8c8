package dev.tallowpay.cluster.standby;

import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.rpc.Tier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Measures the requests that a node of each tier gets, from the metrics of a few. */
public final class LoadMeter {
    /** Enough for the store's to include a leader. */
    private static final int SAMPLED_NODES = 6;

    private static final Pattern ARRIVALS =
            Pattern.compile("(?m)^tallowpay_(?:edge_attempts|calls_received)_total\\b.* (\\S+)$");

    private Map<Slot, Double> totals = Map.of();
    private long readAt;

    /** For each second since the last call. A tier is missing unless one of its nodes answered both times. */
    Map<Tier, Double> read(List<Slot> nodes) {
        Map<Slot, Double> before = totals;
        Map<Slot, Double> now = new HashMap<>();
        double seconds = (System.nanoTime() - readAt) / 1e9;
        readAt = System.nanoTime();
        for (Tier tier : Tier.values()) {
            nodes.stream()
                    .filter(node -> node.tier() == tier)
                    .limit(SAMPLED_NODES)
                    .forEach(
                            node -> AdminClient.get(node, "/metrics").ifPresent(page -> now.put(node, arrivals(page))));
        }
        totals = now;
        return now.entrySet().stream()
                .filter(total -> before.containsKey(total.getKey()))
                .collect(Collectors.groupingBy(
                        total -> total.getKey().tier(),
                        // A node that has restarted counts from nothing again.
                        Collectors.averagingDouble(total ->
                                Math.max(0, total.getValue() - before.getOrDefault(total.getKey(), 0.0)) / seconds)));
    }

    /** The requests that a page of metrics counts. */
    public static double arrivals(String page) {
        return ARRIVALS.matcher(page)
                .results()
                .mapToDouble(series -> Double.parseDouble(series.group(1)))
                .sum();
    }
}
