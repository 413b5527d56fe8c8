package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.store.api.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Fees and card orders through the operator's commands. The merchant's slot is in the half that a second group takes. */
class MarketBooksTest extends CommandTest {
    private static final String BALANCED = "The books balance.";
    private static final String SHOPPER = on(0, "shopper:s");
    private static final String OPERATOR = on(0, "operator:o");
    private static final String MERCHANT = on(1, "merchant:m");

    @Test
    void feesAndUnfundedOrdersOutliveABackupARestoreAndAShrinking() throws IOException {
        Path d = dir.resolve("d");
        String funded;
        String unfunded;
        try (TestCluster cluster = TestCluster.up(d, topology(2).toString())) {
            cluster.write(MERCHANT, "PUT /v1/products/hat", "hat", "{\"price\": 100, \"stock\": 5}");
            funded = buy(cluster, "card");
            unfunded = buy(cluster, "card");
            String prepaid = buy(cluster, "balance");
            assertThat(fund(cluster, "first", funded).status()).isEqualTo(201);
            cluster.write(MERCHANT, "POST /v1/refunds", "r", "{\"order_id\": \"%s\", \"amount\": 55}".formatted(prepaid));
            tallowpay("backup", "--dir", d, "--out", dir.resolve("backup")).ok();
            assertThat(tallowpay("books", "--dir", d).ok()).contains(BALANCED);
        }

        Path restored = dir.resolve("restored");
        tallowpay("restore", "--from", dir.resolve("backup"), "--dir", restored).ok();
        try (TestCluster cluster = TestCluster.up(Cluster.open(restored))) {
            assertThat(fund(cluster, "first", funded).replayed()).isTrue();
            assertThat(fund(cluster, "second", funded).status()).isEqualTo(409);
            assertThat(fund(cluster, "third", unfunded).status()).isEqualTo(201);
            tallowpay("apply", "--dir", restored, "--topology", topology(1)).ok();
            cluster.control().reload();

            assertThat(tallowpay("books", "--dir", restored).ok()).contains(BALANCED);
            assertThat(fund(cluster, "third", unfunded).replayed()).isTrue();
            Eventually.until("the fees", () -> cluster.balance(OPERATOR) == -2 * 110 + 25);
            assertThat(List.of(SHOPPER, MERCHANT)).map(cluster::balance).containsExactly(1_000L - 55, 250L);
            assertThat(cluster.read(MERCHANT, "/v1/products/hat").body().required("stock").asInt()).isEqualTo(2);
        }
    }

    /** A hat with 10 of tax and a fee of 10. Returns the order's id. */
    private static String buy(TestCluster cluster, String funding) {
        JsonNode offer = cluster.write(OPERATOR, "POST /v1/offers", "", """
                {"shopper": "%s", "merchant": "%s", "items": [{"sku": "hat", "quantity": 1}],
                 "adjustments": [{"kind": "tax", "amount": 10}], "fee": 10, "funding": "%s"}
                """.formatted(idOf(SHOPPER), idOf(MERCHANT), funding)).body();
        String checkout = "{\"offer\": %s}".formatted(offer.required("offer"));
        return cluster.write(SHOPPER, "POST /v1/checkouts", offer.required("id").asText(), checkout)
                .body()
                .required("order_id")
                .asText();
    }

    private static TestCluster.Answer fund(TestCluster cluster, String key, String order) {
        return cluster.write(OPERATOR, "POST /v1/orders/%s/fund".formatted(order), key, "{}");
    }

    private Path topology(int groups) throws IOException {
        return Files.writeString(
                dir.resolve(groups + ".yaml"),
                "{gateway: 1, pricing: 1, ledger: 1, store: %s, opening_credit: 1000}".formatted(3 * groups));
    }

    private static String on(int group, String prefix) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> prefix + number)
                .filter(name -> new Placement(2).shardOf(name) == group)
                .findFirst()
                .orElseThrow();
    }

    private static String idOf(String subject) {
        return subject.substring(subject.indexOf(':') + 1);
    }
}
