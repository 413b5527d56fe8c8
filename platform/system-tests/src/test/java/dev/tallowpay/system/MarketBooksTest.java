package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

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
            Marketplace market = new Marketplace(cluster, OPERATOR);
            cluster.write(MERCHANT, "PUT /v1/products/hat", "hat", "{\"price\": 100, \"stock\": 5}");
            funded = market.buy(SHOPPER, MERCHANT, "hat", "card");
            unfunded = market.buy(SHOPPER, MERCHANT, "hat", "card");
            String prepaid = market.buy(SHOPPER, MERCHANT, "hat", "balance");
            assertThat(market.fund("first", funded).status()).isEqualTo(201);
            cluster.write(
                    MERCHANT, "POST /v1/refunds", "r", "{\"order_id\": \"%s\", \"amount\": 55}".formatted(prepaid));
            tallowpay("backup", "--dir", d, "--out", dir.resolve("backup")).ok();
            assertThat(tallowpay("books", "--dir", d).ok()).contains(BALANCED);
        }

        Path restored = dir.resolve("restored");
        tallowpay("restore", "--from", dir.resolve("backup"), "--dir", restored).ok();
        try (TestCluster cluster = TestCluster.up(Cluster.open(restored))) {
            Marketplace market = new Marketplace(cluster, OPERATOR);
            assertThat(market.fund("first", funded).replayed()).isTrue();
            assertThat(market.fund("second", funded).status()).isEqualTo(409);
            assertThat(market.fund("third", unfunded).status()).isEqualTo(201);
            tallowpay("apply", "--dir", restored, "--topology", topology(1)).ok();
            cluster.control().reload();

            assertThat(tallowpay("books", "--dir", restored).ok()).contains(BALANCED);
            assertThat(market.fund("third", unfunded).replayed()).isTrue();
            Eventually.until("the fees", () -> cluster.balance(OPERATOR) == -2 * 110 + 25);
            assertThat(List.of(SHOPPER, MERCHANT)).map(cluster::balance).containsExactly(1_000L - 55, 250L);
            assertThat(cluster.read(MERCHANT, "/v1/products/hat")
                            .body()
                            .required("stock")
                            .asInt())
                    .isEqualTo(2);
        }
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
}
