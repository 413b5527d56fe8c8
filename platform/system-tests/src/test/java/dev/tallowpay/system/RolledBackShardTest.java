package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.system.TestCluster.Answer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole store groups that come back with older data, on real processes. */
class RolledBackShardTest {
    private static final String SHOPPER = "shopper:ann";
    private static final String MERCHANT = "merchant:m2";
    private static final String CHECKOUT = """
            {"merchant": "m2", "items": [{"sku": "tea", "quantity": 1}], "expected_total": 1}""";
    private static final int PAYERS = new Placement(2).shardOf(SHOPPER);
    private static final int PAYEES = new Placement(2).shardOf(MERCHANT);

    @TempDir
    Path dir;

    private int paid;

    @Test
    void groupsThatDisagreeSaySoAndTakeNoWriteThatCannotSettle() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "small")) {
            Cluster control = cluster.control();
            cluster.write(MERCHANT, "PUT /v1/products/tea", "price", "{\"price\": 1}");
            for (String copy : List.of("old", "new")) {
                for (int i = 0; i < 3; i++) {
                    assertThat(cluster.write(SHOPPER, "POST /v1/checkouts", copy + i, CHECKOUT)
                                    .status())
                            .isEqualTo(201);
                }
                awaitCredits(cluster, copy.equals("old") ? 3 : 6);
                await(() -> control.status(control.slots(Tier.LEDGER)).stream()
                        .allMatch(ledger ->
                                ledger.facts().path("settlement_backlog").asLong() == 0));
                control.down();
                for (Slot store : control.slots(Tier.STORE)) {
                    Folders.copy(control.dataDir(store), dir.resolve(copy + store.name()));
                }
                Folders.copy(control.dir().resolve("seats"), dir.resolve(copy + "seats"));
                new Startup(control).up();
            }

            awaitLossGauge(cluster, PAYEES, 0);
            // With their watermarks and their callers' memory, so that only the payers can tell.
            control.stop(replicas(control, PAYEES));
            new Stores(cluster).restartCallers();
            for (Slot store : replicas(control, PAYEES)) {
                String watermark = store.name() + ".watermark";
                Files.copy(
                        dir.resolve("oldseats").resolve(watermark),
                        control.dir().resolve("seats").resolve(watermark),
                        StandardCopyOption.REPLACE_EXISTING);
            }
            restore(control, PAYEES, "old");
            assertFoundOut(cluster, PAYEES);

            restore(control, PAYEES, "new");
            await(() -> tryToPay(cluster).status() == 201);
            awaitCredits(cluster, 7);

            thePayersCallNoKeyOpenBeforeTheyHearOfTheirRollback(cluster);
        }
    }

    @Test
    void aHeldOrderThatThePayeesHaveLostCanStillEnd() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "small")) {
            Cluster control = cluster.control();
            cluster.write(MERCHANT, "PUT /v1/products/tea", "price", "{\"price\": 1, \"hold_s\": 86400}");
            long before = cluster.balance(SHOPPER);
            control.stop(replicas(control, PAYEES));
            for (Slot store : replicas(control, PAYEES)) {
                Folders.copy(control.dataDir(store), dir.resolve("old" + store.name()));
            }
            new Startup(control).up();
            String order = cluster.write(SHOPPER, "POST /v1/checkouts", "held", CHECKOUT)
                    .body()
                    .path("order_id")
                    .asText();
            await(() -> cluster.read(MERCHANT, "/v1/account").body().has("held"));
            await(() -> control.status(control.slots(Tier.LEDGER)).stream()
                    .allMatch(
                            ledger -> ledger.facts().path("settlement_backlog").asLong() == 0));
            restore(control, PAYEES, "old");
            assertThatThrownBy(new Startup(control)::up).hasMessageContaining("has lost history");

            Shell.tallowpay("accept-loss", "--dir", control.dir(), PAYEES).ok();

            assertThat(cluster.write(MERCHANT, "POST /v1/orders/" + order + "/void", "void", "")
                            .status())
                    .isEqualTo(201);
            await(() -> cluster.balance(SHOPPER) == before);
            Shell.tallowpay("books", "--dir", control.dir()).ok();
        }
    }

    @Test
    void aHoldWhoseEndThePayersHaveLostEndsForThemToo() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "small")) {
            Cluster control = cluster.control();
            cluster.write(MERCHANT, "PUT /v1/products/tea", "price", "{\"price\": 1, \"hold_s\": 86400}");
            long before = cluster.balance(SHOPPER);
            String order = "/v1/orders/"
                    + cluster.write(SHOPPER, "POST /v1/checkouts", "held", CHECKOUT)
                            .body()
                            .path("order_id")
                            .asText();
            await(() -> cluster.read(MERCHANT, "/v1/account").body().has("held"));
            new Stores(cluster).assertAgree();
            control.stop(replicas(control, PAYERS));
            for (Slot store : replicas(control, PAYERS)) {
                Folders.copy(control.dataDir(store), dir.resolve("old" + store.name()));
            }
            new Startup(control).up();
            cluster.write(MERCHANT, "POST " + order + "/void", "void", "");
            await(() -> cluster.balance(SHOPPER) == before);
            restore(control, PAYERS, "old");
            assertThatThrownBy(new Startup(control)::up).hasMessageContaining("has lost history");

            Shell.tallowpay("accept-loss", "--dir", control.dir(), PAYERS).ok();

            assertThat(cluster.read(SHOPPER, order).body().toString()).contains("\"voided\"");
            assertThat(cluster.balance(SHOPPER)).isEqualTo(before);
            Shell.tallowpay("books", "--dir", control.dir()).ok();
        }
    }

    @Test
    void theLedgerBearsWitnessWhenEveryStoreHostGoesBack() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "tiny")) {
            Cluster control = cluster.control();
            cluster.write(MERCHANT, "PUT /v1/products/tea", "price", "{\"price\": 1}");
            control.stop(control.slots(Tier.STORE));
            for (Slot store : control.slots(Tier.STORE)) {
                Folders.copy(control.dataDir(store), dir.resolve("old" + store.name()));
            }
            Folders.copy(control.dir().resolve("seats"), dir.resolve("oldseats"));
            new Startup(control).up();
            assertThat(cluster.write(SHOPPER, "POST /v1/checkouts", "paid", CHECKOUT)
                            .status())
                    .isEqualTo(201);

            control.kill(control.slots(Tier.STORE));
            Folders.delete(control.dir().resolve("seats"));
            Folders.copy(dir.resolve("oldseats"), control.dir().resolve("seats"));
            restore(control, 0, "old");

            await(() -> {
                Answer answer = cluster.attempt(cluster.gateway(0), SHOPPER, "GET /v1/keys/paid", "", "");
                assertThat(answer.status()).as("%s", answer).isNotEqualTo(200);
                return answer.body().path("code").asText().equals("history_lost");
            });
            Shell.tallowpay("accept-loss", "--dir", control.dir(), 0).ok();
            control.stop(control.slots(Tier.STORE));
            new Startup(control).up();
            assertThat(cluster.write(SHOPPER, "POST /v1/checkouts", "next", CHECKOUT)
                            .status())
                    .isEqualTo(201);
        }
    }

    /** Their watermarks go back too, and their only other witness is down, so they cannot know. */
    private void thePayersCallNoKeyOpenBeforeTheyHearOfTheirRollback(TestCluster cluster) throws IOException {
        Cluster control = cluster.control();
        String operator = "operator:" + idOn(PAYERS, "operator:");
        String payee = idOn(PAYEES, "shopper:");
        String topUp = "{\"shopper\": \"%s\", \"amount\": 1}".formatted(payee);
        long before = cluster.balance("shopper:" + payee);
        // Its mark would tell them at once.
        control.kill(control.layout().members());
        control.stop(control.slots(Tier.STORE));
        new Stores(cluster).restartCallers();
        Folders.delete(control.dir().resolve("seats"));
        Folders.copy(dir.resolve("oldseats"), control.dir().resolve("seats"));
        restore(control, PAYERS, "old");

        assertThat(cluster.read(SHOPPER, "/v1/keys/old0").body().path("state").asText())
                .isEqualTo("applied");
        for (String request : List.of("GET /v1/keys/new0", "POST /v1/keys/new0/close")) {
            await(() -> {
                Answer answer = cluster.attempt(cluster.gateway(0), SHOPPER, request, "", "");
                assertThat(answer.definite()).as("%s", answer).isFalse();
                return answer.body().path("code").asText().equals("unavailable");
            });
        }

        assertThat(cluster.attempt(cluster.gateway(0), operator, "POST /v1/top-ups", "t0", topUp)
                        .definite())
                .isFalse();

        // On the operator's mistaken word they reuse sequence numbers that the payees have seen, and go past them.
        Shell.tallowpay("accept-loss", "--dir", control.dir(), PAYERS).ok();
        for (int i = 0; i < 10; i++) {
            String key = "t" + i;
            await(() -> {
                // The payee's shard is down, so the top-up is applied and not yet answered.
                assertThat(cluster.attempt(cluster.gateway(0), operator, "POST /v1/top-ups", key, topUp)
                                .definite())
                        .isFalse();
                return cluster.read(operator, "/v1/keys/" + key)
                        .body()
                        .path("state")
                        .asText()
                        .equals("applied");
            });
        }

        assertFoundOut(cluster, PAYERS);
        await(() -> cluster.balance("shopper:" + payee) == before + 10);
        assertThat(cluster.balance(MERCHANT)).isEqualTo(7);
        Shell.Result books = Shell.tallowpay("books", "--dir", control.dir());
        assertThat(books.exitCode()).as("%s", books).isEqualTo(1);

        assertThat(Shell.tallowpay("accept-loss", "--dir", control.dir(), PAYERS)
                        .ok())
                .contains("-4");
        await(() -> tryToPay(cluster).status() == 201);
        awaitLossGauge(cluster, PAYERS, 0);
        assertThat(Shell.tallowpay("books", "--dir", control.dir()).ok())
                .as("four credits have lost their charges")
                .containsPattern("loss balances +1 +-4\n");
        assertThat(cluster.balance("shopper:" + payee)).isEqualTo(before + 10);
    }

    private static String idOn(int group, String kind) {
        return IntStream.iterate(0, n -> n + 1)
                .mapToObj(Integer::toString)
                .filter(id -> new Placement(2).shardOf(kind + id) == group)
                .findFirst()
                .orElseThrow();
    }

    private void assertFoundOut(TestCluster cluster, int group) {
        assertThatThrownBy(new Startup(cluster.control())::up)
                .hasMessageContaining("Store group " + group + " has lost history");
        assertThat(cluster.control()
                        .status(List.of(cluster.leader(group)))
                        .getFirst()
                        .facts()
                        .path("history_lost")
                        .asText())
                .contains("have heard of");
        awaitLossGauge(cluster, group, 1);
        await(() -> {
            Answer balance = cluster.attempt(
                    cluster.gateway(0), group == PAYERS ? SHOPPER : MERCHANT, "GET /v1/account", "", "");
            return balance.body().path("code").asText().equals("history_lost");
        });
        await(() -> {
            Answer answer = tryToPay(cluster);
            assertThat(answer.outcome()).isNotEqualTo("applied");
            return answer.outcome().equals("refused")
                    && answer.body().toString().contains("history_lost");
        });
    }

    private static void awaitLossGauge(TestCluster cluster, int group, int value) {
        await(() -> AdminClient.get(cluster.leader(group), "/metrics")
                .filter(metrics -> metrics.contains("\ntallowpay_store_history_lost " + value))
                .isPresent());
    }

    private Answer tryToPay(TestCluster cluster) {
        Answer answer = cluster.attempt(cluster.gateway(0), SHOPPER, "POST /v1/checkouts", "k" + paid, CHECKOUT);
        paid += answer.status() == 201 ? 1 : 0;
        return answer;
    }

    private void restore(Cluster control, int group, String copy) throws IOException {
        control.stop(replicas(control, group));
        for (Slot store : replicas(control, group)) {
            Folders.delete(control.dataDir(store));
            Folders.copy(dir.resolve(copy + store.name()), control.dataDir(store));
        }
        new Startup(control).start(replicas(control, group));
    }

    private static List<Slot> replicas(Cluster control, int group) {
        return control.slots(Tier.STORE).stream()
                .filter(slot -> slot.group() == group)
                .toList();
    }

    private static void awaitCredits(TestCluster cluster, long balance) {
        await(() -> cluster.balance(MERCHANT) == balance);
    }

    private static void await(BooleanSupplier condition) {
        Eventually.get(
                "the next step", () -> Optional.of(condition.getAsBoolean()).filter(holds -> holds));
    }
}
