package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.admission.AdmissionController;
import dev.tallowpay.overload.admission.AttemptKind;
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
    private final CounterDataPoint[][] attempts =
            new CounterDataPoint[Flow.values().length][AttemptKind.values().length];
    private final Counter unanswered;
    private final Counter greetings;
    private final @Nullable CounterDataPoint[][] refusals =
            new CounterDataPoint[Flow.values().length][Cause.values().length];
    private final CounterDataPoint[] booked = new CounterDataPoint[Flow.values().length];
    private final CounterDataPoint[] queued = new CounterDataPoint[Flow.values().length];

    /** For the fleet's verdict on this gateway. */
    long paymentsArrived;

    long paymentsAnswered;

    EdgeMetrics(PrometheusRegistry registry) {
        Counter arrivals = Counters.register(
                registry,
                "tallowpay_edge_attempts_total",
                "Valid attempts. Those of kind first are the organic demand.",
                "flow",
                "kind");
        for (Flow flow : Flow.values()) {
            for (AttemptKind kind : AttemptKind.values()) {
                if (flow.live()) {
                    attempts[flow.ordinal()][kind.ordinal()] = arrivals.labelValues(flow.label(), labelOf(kind));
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
    }

    private static String labelOf(AttemptKind kind) {
        return switch (kind) {
            case FIRST, LATE -> "first";
            case BOOKED, ROUNDED -> "booked";
            case RESENT, INVITED, UNBOOKED, REPEAT -> "walk_in";
        };
    }

    void watch(PrometheusRegistry registry, AdmissionController controller) {
        GaugeTable<Integer> flows = new GaugeTable<>(registry, "flow");
        flows.gauge(
                "tallowpay_edge_retry_share_ratio",
                "Retries per first attempt that every tier on the path allows.",
                controller::retryShare);
        flows.gauge(
                "tallowpay_edge_booked_ahead_seconds",
                "How far ahead slots have been given.",
                flow -> controller.status(flow).bookedAheadNanos() / 1e9);
        flows.gauge(
                "tallowpay_edge_queue_length",
                "Attempts that are waiting.",
                flow -> controller.status(flow).queueLength());
        flows.gauge(
                "tallowpay_edge_queue_wait_seconds",
                "How long the oldest of them has waited.",
                flow -> controller.status(flow).oldestNanos() / 1e9);
        flows.gauge(
                "tallowpay_edge_ceiling",
                "1 while new requests are held to their usual rate, after a silence.",
                flow -> controller.status(flow).ceiling() ? 1 : 0);
        for (Flow flow : Flow.values()) {
            if (flow.live()) {
                flows.watch(flow.ordinal(), flow.label());
            }
        }
    }

    void arrived(Flow flow, AttemptKind kind) {
        attempts[flow.ordinal()][kind.ordinal()].inc();
        paymentsArrived += flow == Flow.PAYMENT ? 1 : 0;
    }

    void greeted(boolean room) {
        greetings.labelValues(room ? "yes" : "no").inc();
    }

    void ended(Flow flow, Verdict verdict) {
        switch (verdict.reply()) {
            case Reply.Answer _ -> paymentsAnswered += flow == Flow.PAYMENT ? 1 : 0;
            case Reply.Refused(Cause cause) -> refusals(flow, cause).inc();
            case Reply.Unknown(Cause cause) ->
                unanswered.labelValues(flow.label(), "unknown", cause.label()).inc();
        }
        if (verdict.ticket() != null) {
            booked[flow.ordinal()].inc();
        }
    }

    void dismissed(Flow flow, Cause cause, int attempts) {
        refusals(flow, cause).inc(attempts);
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
}
