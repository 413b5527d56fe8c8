package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.system.TestCluster.Answer;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Money crossing shards on real processes, as a caller sees it over HTTP. */
class MoneyTest {
    private static final String SHOPPER = "shopper:ann";
    private static final String MERCHANT = "merchant:m2";
    private static final long OPENING_CREDIT = 100_000_000;

    @Test
    void aPaymentIsRefundedInPartsWhileOnlyOneLedgerLives(@TempDir Path dir) {
        assertThat(new Placement(2).shardOf(SHOPPER)).isNotEqualTo(new Placement(2).shardOf(MERCHANT));
        try (TestCluster cluster = TestCluster.up(dir, "small")) {
            cluster.write(MERCHANT, "PUT /v1/products/tea", "price", "{\"price\": 300}");
            Answer paid = cluster.write(SHOPPER, "POST /v1/checkouts", "order", """
                    {"merchant": "m2", "items": [{"sku": "tea", "quantity": 2}], "expected_total": 600}""");
            String order = paid.body().required("order_id").asText();
            cluster.control().kill(cluster.control().slots(Tier.LEDGER).subList(0, 2));

            assertThat(refund(cluster, "a", order, 500).status()).isEqualTo(201);
            assertThat(refund(cluster, "a", order, 500).replayed()).isTrue();
            assertThat(refund(cluster, "b", order, 101).outcome()).isEqualTo("not_applied");
            assertThat(refund(cluster, "c", order + "x", 1).status()).isEqualTo(404);
            Eventually.get(
                    "the refund", () -> Optional.of(cluster.balance(SHOPPER)).filter(n -> n == OPENING_CREDIT - 100));

            assertThat(cluster.balance(MERCHANT)).isEqualTo(100);
            assertThat(cluster.read(SHOPPER, "/v1/events").body().findValues("change"))
                    .map(JsonNode::asLong)
                    .containsExactly(-600L, 500L);
            assertThat(cluster.read(MERCHANT, "/v1/orders").body().findValuesAsText("order_id"))
                    .containsExactly(order);
        }
    }

    private static Answer refund(TestCluster cluster, String key, String order, long amount) {
        return cluster.write(
                MERCHANT, "POST /v1/refunds", key, "{\"order_id\": \"%s\", \"amount\": %s}".formatted(order, amount));
    }
}
