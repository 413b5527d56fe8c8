package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.system.TestCluster.Answer;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A group goes back to before a change of price. */
class LostPricesTest extends CommandTest {
    private static final String SHOPPER = "shopper:ann";
    private static final String BASKET = "{\"merchant\": \"m\", \"items\": [{\"sku\": \"tea\", \"quantity\": 1}]";

    @Test
    void itsOldPriceIsNotGivenOutAndSettledKeysAreStillAnswered() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "tiny")) {
            Cluster control = cluster.control();
            String checkout = BASKET + ", \"expected_total\": 1}";
            cluster.write("merchant:m", "PUT /v1/products/tea", "first", "{\"price\": 1}");
            assertThat(cluster.write(SHOPPER, "POST /v1/checkouts", "paid", checkout)
                            .status())
                    .isEqualTo(201);
            control.stop(control.slots(Tier.STORE));
            for (Slot store : control.slots(Tier.STORE)) {
                Folders.copy(control.dataDir(store), dir.resolve(store.name()));
            }
            new Startup(control).up();
            cluster.write("merchant:m", "PUT /v1/products/tea", "raised", "{\"price\": 5}");
            control.down();
            for (Slot store : control.slots(Tier.STORE)) {
                Folders.delete(control.dataDir(store));
                Folders.copy(dir.resolve(store.name()), control.dataDir(store));
            }
            assertThatThrownBy(new Startup(control)::up).hasMessageContaining("has lost history");

            Eventually.until("a quote to name the loss", () -> {
                Answer quote = cluster.attempt(cluster.gateway(0), SHOPPER, "POST /v1/quotes", "", BASKET + "}");
                assertThat(quote.status()).as("%s", quote).isNotEqualTo(200);
                return quote.body().path("code").asText().equals("history_lost");
            });
            assertThat(cluster.write(SHOPPER, "POST /v1/checkouts", "paid", checkout)
                            .replayed())
                    .isTrue();
        }
    }
}
