package dev.tallowpay.node;

import dev.tallowpay.rpc.Tier;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What this node has turned away in the last few seconds, and why, worked out from its own counters. */
final class Shedding {
    static final Duration PERIOD = Duration.ofSeconds(5);

    /** A gateway's own counter already covers its calls that failed. */
    private static final Set<String> AT_GATEWAY = Set.of("tallowpay_edge_unanswered");

    private static final Set<String> BEHIND_GATEWAY = Set.of("tallowpay_calls_shed", "tallowpay_calls_unanswered");

    private record Reading(long nanos, Map<String, Double> totals) {}

    private final PrometheusRegistry metrics;
    private final Set<String> counters;
    private Reading older;
    private Reading newer;

    Shedding(Tier tier, PrometheusRegistry metrics, long now) {
        this.counters = tier == Tier.GATEWAY ? AT_GATEWAY : BEHIND_GATEWAY;
        this.metrics = metrics;
        older = new Reading(now, Map.of());
        newer = older;
    }

    /** To be called once a period. */
    void mark(long now) {
        older = newer;
        newer = new Reading(now, totals());
    }

    /** Rates over the last one to two periods, rounded up, by names such as {@code checkout>ledger:stalled}. */
    Map<String, Long> perSecond(long now) {
        double seconds = Math.max(1, (now - older.nanos()) / 1e9);
        Map<String, Long> rates = new TreeMap<>();
        totals().forEach((reason, total) -> {
            double growth = total - older.totals().getOrDefault(reason, 0.0);
            if (growth > 0) {
                rates.put(reason, (long) Math.ceil(growth / seconds));
            }
        });
        return rates;
    }

    Map<String, Double> totals() {
        Map<String, Double> totals = new TreeMap<>();
        for (MetricSnapshot metric : metrics.scrape(counters::contains)) {
            if (metric instanceof CounterSnapshot counter) {
                counter.getDataPoints()
                        .forEach(point -> totals.merge(reason(point.getLabels()), point.getValue(), Double::sum));
            }
        }
        return totals;
    }

    private static String reason(Labels labels) {
        String dependency = labels.get("to");
        return labels.get("flow") + (dependency == null ? "" : ">" + dependency) + ":" + labels.get("cause");
    }
}
