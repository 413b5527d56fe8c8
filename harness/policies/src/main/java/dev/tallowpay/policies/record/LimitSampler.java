package dev.tallowpay.policies.record;

import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import java.time.Duration;

/** Copies a node's concurrency limits from its metrics into its record, whichever policy sets them. */
public final class LimitSampler {
    public static final String METRIC = "tallowpay_route_limit";

    private static final Duration PERIOD = Duration.ofMillis(500);

    private LimitSampler() {}

    public static void start(Node node, WorkRecorder recorder) {
        node.loop().every(PERIOD, () -> recorder.limit(paymentLimit(node)));
    }

    private static int paymentLimit(Node node) {
        return (int) node.metrics().scrape(METRIC::equals).stream()
                .flatMap(metric -> ((GaugeSnapshot) metric).getDataPoints().stream())
                .filter(route -> Flow.PAYMENT.label().equals(route.getLabels().get("flow")))
                .mapToDouble(GaugeDataPointSnapshot::getValue)
                .sum();
    }
}
