package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Visit;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Counters;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.GaugeTable;
import dev.tallowpay.rpc.Reply;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.jspecify.annotations.Nullable;

/** What the edge admitted, refused and booked. */
final class EdgeMetrics {
    private final CounterDataPoint[][] attempts = new CounterDataPoint[Flow.values().length][Visit.values().length];
    private final Counter unanswered;
    private final Counter greetings;
    private final @Nullable CounterDataPoint[][] refusals =
            new CounterDataPoint[Flow.values().length][Cause.values().length];
    private final CounterDataPoint[] booked = new CounterDataPoint[Flow.values().length];
    private final CounterDataPoint[] queued = new CounterDataPoint[Flow.values().length];
    private final GaugeTable<FlowAdmission> flows;

    EdgeMetrics(PrometheusRegistry registry) {
        Counter arrivals = Counters.register(
                registry,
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
        unanswered = Counters.register(
                registry,
                "tallowpay_edge_unanswered_total",
                "Attempts that were refused or ended unknown.",
                "flow",
                "outcome",
                "cause");
        Counter tickets = Counters.register(registry, "tallowpay_edge_tickets_total", "Retries booked.", "flow");
        Counter waits =
                Counters.register(registry, "tallowpay_edge_queued_total", "Attempts that had to wait.", "flow");
        for (Flow flow : Flow.values()) {
            if (flow.live()) {
                booked[flow.ordinal()] = tickets.labelValues(flow.label());
                queued[flow.ordinal()] = waits.labelValues(flow.label());
            }
        }
        greetings = Counters.register(
                registry,
                "tallowpay_edge_greetings_total",
                "Devices that asked for room to come back after silence.",
                "room");
        greetings.initLabelValues("yes");
        greetings.initLabelValues("no");
        flows = new GaugeTable<>(registry, "flow");
        flows.gauge(
                "tallowpay_edge_retry_share_ratio",
                "Retries per first attempt that every tier on the path allows.",
                flow -> flow.traffic().share());
        flows.gauge(
                "tallowpay_edge_booked_ahead_seconds",
                "How far ahead the appointment book is full.",
                flow -> flow.traffic().bookedAheadNanos() / 1e9);
        flows.gauge(
                "tallowpay_edge_queue_length",
                "Attempts that are waiting.",
                flow -> flow.backlog().size());
        flows.gauge(
                "tallowpay_edge_queue_wait_seconds",
                "How long the oldest of them has waited.",
                flow -> flow.backlog().oldestNanos() / 1e9);
    }

    void arrived(Flow flow, Visit visit) {
        attempts[flow.ordinal()][visit.ordinal()].inc();
    }

    void greeted(boolean room) {
        greetings.labelValues(room ? "yes" : "no").inc();
    }

    void ended(Flow flow, Verdict verdict) {
        switch (verdict.reply()) {
            case Reply.Answer _ -> {}
            case Reply.Refused(Cause cause) -> refusals(flow, cause).inc();
            case Reply.Unknown(Cause cause) ->
                unanswered.labelValues(flow.label(), "unknown", cause.label()).inc();
        }
        if (verdict.ticket() != null) {
            booked[flow.ordinal()].inc();
        }
    }

    void dismissed(Flow flow, Cause cause) {
        refusals(flow, cause).inc();
    }

    /** Looking a series up costs more than counting in it. */
    private CounterDataPoint refusals(Flow flow, Cause cause) {
        CounterDataPoint series = refusals[flow.ordinal()][cause.ordinal()];
        if (series == null) {
            series = unanswered.labelValues(flow.label(), "refused", cause.label());
            refusals[flow.ordinal()][cause.ordinal()] = series;
        }
        return series;
    }

    void queued(Flow flow) {
        queued[flow.ordinal()].inc();
    }

    void watch(Flow flow, FlowAdmission admission) {
        flows.watch(admission, flow.label());
    }
}
