package dev.tallowpay.rpc;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Counts the calls that a node serves and makes, under any policy. */
final class CallMetrics {
    private record Tally(BiConsumer<String, Cause> unanswered, Consumer<Reply> done) implements Consumer<Reply> {
        @Override
        public void accept(Reply reply) {
            switch (reply) {
                case Reply.Answer _ -> {}
                case Reply.Refused(Cause cause) -> unanswered.accept("refused", cause);
                case Reply.Unknown(Cause cause) -> unanswered.accept("unknown", cause);
            }
            done.accept(reply);
        }
    }

    private final Counter served;
    private final Counter made;
    private final Counter unanswered;

    CallMetrics(PrometheusRegistry registry) {
        served = Counters.register(
                registry,
                "tallowpay_calls_received_total",
                "Calls that reached this node. First attempts are its organic demand.",
                "flow",
                "attempt");
        made = Counters.register(
                registry,
                "tallowpay_calls_made_total",
                "Calls that this node asked another tier for, sent or not.",
                "to",
                "flow");
        unanswered = Counters.register(
                registry,
                "tallowpay_calls_unanswered_total",
                "Calls to another tier that were refused or ended unknown.",
                "to",
                "flow",
                "outcome",
                "cause");
    }

    Service countServed(Service handler) {
        CounterDataPoint[] firsts = byFlow("first");
        CounterDataPoint[] retries = byFlow("retry");
        return (call, done) -> {
            CallContext context = call.context();
            (context.retry() ? retries : firsts)[context.flow().ordinal()].inc();
            handler.call(call, done);
        };
    }

    Service countMade(Tier to, Flow flow, Service route) {
        String tier = to.label();
        String flowLabel = flow.label();
        CounterDataPoint calls = made.labelValues(tier, flowLabel);
        BiConsumer<String, Cause> count = (outcome, cause) ->
                unanswered.labelValues(tier, flowLabel, outcome, cause.label()).inc();
        return (call, done) -> {
            calls.inc();
            route.call(call, new Tally(count, done));
        };
    }

    private CounterDataPoint[] byFlow(String attempt) {
        return Arrays.stream(Flow.values())
                .map(flow -> served.labelValues(flow.label(), attempt))
                .toArray(CounterDataPoint[]::new);
    }
}
