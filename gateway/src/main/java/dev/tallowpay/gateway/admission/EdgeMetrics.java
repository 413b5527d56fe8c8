package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.RetryPath;
import dev.tallowpay.overload.Visit;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToDoubleFunction;

/** What the edge admitted, refused and booked. */
final class EdgeMetrics {
    private record Watched(RetryPath path, String[] labels) {}

    private final PrometheusRegistry registry;
    private final CounterDataPoint[][] attempts = new CounterDataPoint[Flow.values().length][Visit.values().length];
    private final Counter unanswered;
    private final Counter tickets;
    private final List<Watched> paths = new CopyOnWriteArrayList<>();

    EdgeMetrics(PrometheusRegistry registry) {
        this.registry = registry;
        Counter arrivals = counter(
                "tallowpay_edge_attempts_total",
                "Valid attempts. Those of kind first are the organic demand.",
                "flow",
                "kind");
        for (Flow flow : Flow.values()) {
            for (Visit visit : Visit.values()) {
                if (flow.live()) {
                    attempts[flow.ordinal()][visit.ordinal()] = arrivals.labelValues(flow.label(), visit.label());
                }
            }
        }
        unanswered = counter(
                "tallowpay_edge_unanswered_total",
                "Attempts that were refused or ended unknown.",
                "flow",
                "outcome",
                "cause");
        tickets = counter("tallowpay_edge_tickets_total", "Retries booked.", "flow");
        gauge(
                "tallowpay_edge_retry_share_ratio",
                "Retries per first attempt that every tier on the path allows.",
                RetryPath::share);
        gauge(
                "tallowpay_edge_booked_ahead_seconds",
                "How far ahead the appointment book is full.",
                path -> path.backlogNanos() / 1e9);
    }

    void arrived(Flow flow, Visit visit) {
        attempts[flow.ordinal()][visit.ordinal()].inc();
    }

    void ended(Flow flow, Verdict verdict) {
        switch (verdict.reply()) {
            case Reply.Answer _ -> {}
            case Reply.Refused(Cause cause) ->
                unanswered.labelValues(flow.label(), "refused", cause.label()).inc();
            case Reply.Unknown(Cause cause) ->
                unanswered.labelValues(flow.label(), "unknown", cause.label()).inc();
        }
        if (verdict.ticket() != null) {
            tickets.labelValues(flow.label()).inc();
        }
    }

    void watch(Flow flow, int shard, RetryPath path) {
        paths.add(new Watched(path, new String[] {flow.label(), Integer.toString(shard)}));
    }

    private Counter counter(String name, String help, String... labels) {
        return Counter.builder()
                .name(name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    private void gauge(String name, String help, ToDoubleFunction<RetryPath> value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames("flow", "shard")
                .callback(out -> paths.forEach(watched -> out.call(value.applyAsDouble(watched.path), watched.labels)))
                .register(registry);
    }
}
