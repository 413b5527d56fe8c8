package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.system.TestCluster.Answer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Revocations and read-only tokens, on real processes. How soon they take hold is shown in simulated time. */
class RevokedTokenTest extends CommandTest {
    private static final String SHAPE = "{gateway: 2, pricing: 2, ledger: 1, store: %s, opening_credit: 100}";
    private static final String ANN = "shopper:ann";
    private static final String CHECKOUT = """
            {"merchant": "m", "items": [{"sku": "tea", "quantity": 1}], "expected_total": 1}""";

    @Test
    void aRevocationHoldsThroughARestartAGrowthAndARestore() throws IOException {
        Path d = dir.resolve("d");
        Path topology = Files.writeString(dir.resolve("t.yaml"), SHAPE.formatted(3));
        List<String> subjects =
                IntStream.range(0, 16).mapToObj(i -> "shopper:s" + i).toList();
        List<String> old;
        try (TestCluster cluster = TestCluster.up(d, topology.toString())) {
            Cluster control = cluster.control();
            cluster.write("merchant:m", "PUT /v1/products/tea", "price", "{\"price\": 1}");
            aReadOnlyTokenChangesNothing(cluster);
            aRevocationEndsOnlyOlderTokens(cluster);

            old = subjects.stream()
                    .map(subject -> control.token(subject, Duration.ofHours(1)))
                    .toList();
            subjects.parallelStream().forEach(subject -> revoke(cluster, subject));
            tallowpay("apply", "--dir", d, "--topology", Files.writeString(topology, SHAPE.formatted(6)))
                    .ok();
            control.reload();
            assertThat(subjects).map(Placement.of(control.slotTable())::shardOf).contains(0, 1);
            tallowpay("backup", "--dir", d, "--out", dir.resolve("b")).ok();

            control.killAll();
            new Startup(control).start(control.localDaemons());
            assertNeverServed(control, old);
        }

        Path r = dir.resolve("r");
        tallowpay("restore", "--from", dir.resolve("b"), "--dir", r).ok();
        try (TestCluster restored = TestCluster.up(Cluster.open(r))) {
            // Otherwise the new key alone would refuse them.
            copy(d.resolve("token.key"), r.resolve("token.key.next"));
            tallowpay("rotate", "--dir", r, "token").ok();
            assertThat(statuses(restored.control(), Cluster.open(d).token(ANN, Duration.ofHours(1))))
                    .containsOnly("200");
            assertNeverServed(restored.control(), old);
        }
    }

    @Test
    void aShardThatHasLostHistoryVouchesForNoToken() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "tiny");
                var stolen = new Bearer(cluster.control(), ANN)) {
            Cluster control = cluster.control();
            List<Slot> stores = control.slots(Tier.STORE);
            cluster.write("merchant:m", "PUT /v1/products/tea", "price", "{\"price\": 1}");
            assertThat(cluster.write(ANN, "POST /v1/checkouts", "paid", CHECKOUT)
                            .status())
                    .isEqualTo(201);
            new Stores(cluster).assertAgree();
            control.stop(stores);
            for (Slot store : stores) {
                Folders.copy(control.dataDir(store), dir.resolve(store.name()));
            }
            new Startup(control).up();
            revoke(cluster, ANN);
            control.stop(stores);
            for (Slot store : stores) {
                Folders.delete(control.dataDir(store));
                Folders.copy(dir.resolve(store.name()), control.dataDir(store));
            }
            control.kill(control.slots(Tier.GATEWAY));
            assertThatThrownBy(new Startup(control)::up).hasMessageContaining("has lost history");

            Slot gateway = cluster.gateway(0);
            Eventually.until(
                    "the gateway to tell of the loss",
                    () -> stolen.read(gateway).join().body().asText().contains("history_lost"));
            for (String path : List.of("/v1/events", "/v1/keys/paid")) {
                assertThat(stolen.read(gateway, path).join().status()).isEqualTo(503);
            }
        }
    }

    private static void aReadOnlyTokenChangesNothing(TestCluster cluster) {
        Path d = cluster.control().dir();
        Slot gateway = cluster.gateway(0);
        assertRefused("--scope", "token", "--dir", d, "--scope", "write", ANN);
        try (var support = new Bearer(
                tallowpay("token", "--dir", d, "--scope", "read", ANN).ok(), cluster.control())) {
            assertThat(support.statuses(List.of(gateway))).containsOnly(200);
            for (String path : List.of("/v1/checkouts", "/v1/keys/k/close")) {
                Answer answer = support.post(gateway.url(), path, "k", CHECKOUT).join();
                assertThat(answer.status()).isEqualTo(403);
                assertThat(answer.outcome()).isEqualTo("refused");
            }
        }
        assertThat(cluster.read(ANN, "/v1/keys/k").body().required("state").asText())
                .isEqualTo("open");
    }

    private static void aRevocationEndsOnlyOlderTokens(TestCluster cluster) {
        List<Slot> gateways = cluster.control().slots(Tier.GATEWAY);
        try (var older = new Bearer(cluster.control(), ANN)) {
            CompletableFuture<Answer> poll = older.read(gateways.getLast(), "/v1/events?wait_ms=30000");
            assertThat(older.statuses(gateways)).containsOnly(200);
            revoke(cluster, ANN);
            try (var newer = new Bearer(cluster.control(), ANN)) {
                Eventually.until(
                        "every gateway to refuse",
                        () -> !older.statuses(gateways).contains(200));
                assertThat(newer.statuses(gateways)).containsOnly(200);
            }
            assertThat(poll.join().status()).isEqualTo(401);
            Answer checkout = older.post(gateways.getFirst().url(), "/v1/checkouts", "k", CHECKOUT)
                    .join();
            assertThat(checkout.body().asText()).contains("revoked");
            assertThat(checkout.outcome()).isEqualTo("refused");
        }
    }

    private static void revoke(TestCluster cluster, String subject) {
        Answer answer =
                cluster.write("operator:o", "POST /v1/revocations", subject, "{\"subject\": \"" + subject + "\"}");
        assertThat(answer.status()).isEqualTo(201);
    }

    /** It asks from the moment that a port opens, and takes the first definite answer. */
    private static void assertNeverServed(Cluster cluster, List<String> tokens) {
        for (String token : tokens) {
            try (var bearer = new Bearer(token, cluster)) {
                assertThat(bearer.statuses(cluster.slots(Tier.GATEWAY))).containsOnly(401);
            }
        }
    }
}
