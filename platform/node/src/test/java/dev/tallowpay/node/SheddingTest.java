package dev.tallowpay.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.tallowpay.rpc.Tier;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.junit.jupiter.api.Test;

class SheddingTest {
    @Test
    void showsRecentRefusalsAndForgetsOldOnes() {
        PrometheusRegistry metrics = new PrometheusRegistry();
        Counter unanswered = Counter.builder()
                .name("tallowpay_calls_unanswered_total")
                .labelNames("to", "flow", "outcome", "cause")
                .register(metrics);
        Shedding shedding = new Shedding(Tier.PRICING, metrics, 0);
        long period = Shedding.PERIOD.toNanos();

        unanswered.labelValues("ledger", "checkout", "refused", "stalled").inc(40);
        unanswered.labelValues("ledger", "checkout", "unknown", "stalled").inc(10);
        shedding.mark(period);
        assertThat(shedding.perSecond(period)).containsExactly(entry("checkout>ledger:stalled", 10L));

        shedding.mark(2 * period);
        assertThat(shedding.perSecond(2 * period)).isEmpty();
    }
}
