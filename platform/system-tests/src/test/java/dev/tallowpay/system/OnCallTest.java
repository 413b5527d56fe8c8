package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What an operator asks of a cluster in an incident, and the guards on what it does then. */
class OnCallTest extends CommandTest {
    private static final String TOP_UP = "{\"shopper\": \"ann\", \"amount\": 1}";

    @Test
    void aShardIsHaltedOnlyOnPurposeAndTheCheckThenFails() {
        Path d = dir.resolve("d");
        tallowpay("up", "--dir", d, "--topology", "tiny").ok();
        Cluster cluster = Cluster.open(d);
        awaitPassingCheck(d);
        assertThat(tallowpay("status", "--dir", d).err()).contains("Headroom: ");

        tallowpay("stop", "--dir", d, "store-0").ok();
        awaitPassingCheck(d);
        Shell.Result refused = tallowpay("stop", "--dir", d, "ledger-0", "store-1");
        assertThat(refused.exitCode()).isEqualTo(1);
        assertThat(refused.err()).contains("store group 0 would lose its majority", "--force");
        assertThat(cluster.status())
                .filteredOn(node -> node.pid().isEmpty())
                .extracting(node -> node.slot().name())
                .containsExactly("store-0");

        tallowpay("stop", "--dir", d, "--force", "ledger-0", "store-1").ok();
        Shell.Result check = tallowpay("status", "--dir", d, "--check");
        assertThat(check.exitCode()).isEqualTo(1);
        assertThat(check.err()).contains("No ledger node is ready", "Store group 0 takes no writes");
        tallowpay("status", "--dir", d).ok();
        tallowpay("stop", "--dir", d, "store-2").ok();

        tallowpay("up", "--dir", d).ok();
        awaitPassingCheck(d);
        Shell.Result down = tallowpay("down", "--dir", d);
        down.ok();
        assertThat(down.err()).contains("halts store group 0");
        assertThat(cluster.status()).allMatch(node -> node.state() == NodeStatus.State.DOWN);
        assertThat(tallowpay("status", "--dir", d, "--check").exitCode()).isEqualTo(1);
    }

    @Test
    void everyProcessNamesTheBuildThatTheCommandDoes() {
        Path d = dir.resolve("d");
        tallowpay("up", "--dir", d, "--topology", "tiny").ok();
        String version = tallowpay("--version").ok().replace("tallowpay ", "");

        assertThat(version).matches("[0-9.]+\\+(sources\\.)?[0-9a-f]{8,}");
        for (var daemon : Cluster.open(d).daemons()) {
            assertThat(Eventually.get("the metrics of " + daemon.name(), () -> AdminClient.get(daemon, "/metrics")))
                    .contains("tallowpay_build_info{version=\"" + version + "\"} 1");
        }
    }

    @Test
    void theCallersOfAFrozenTierLogItsStall() {
        try (TestCluster running = TestCluster.up(dir.resolve("d"), "tiny")) {
            Cluster cluster = running.control();
            Path gateway = cluster.logFile(running.gateway(0));
            Path pricing = cluster.logFile(cluster.slot("pricing-0"));
            long ledger = cluster.pid(cluster.slot("ledger-0")).orElseThrow();
            running.write("operator:o", "POST /v1/top-ups", "first", TOP_UP);

            Shell.run("kill", "-STOP", ledger).ok();
            topUpUntilLogged(running, gateway, "a stall of payment calls to the pricing tier has begun");
            topUpUntilLogged(running, pricing, "a stall of payment calls to the ledger tier has begun");
            Shell.run("kill", "-CONT", ledger).ok();
            topUpUntilLogged(running, gateway, "the stall of payment calls to the pricing tier has ended");
            topUpUntilLogged(running, pricing, "the stall of payment calls to the ledger tier has ended");
        }
    }

    @Test
    void aCallerWhoFloodsIsNamedAndHeldToOneLimitOverAllGateways() throws IOException {
        Path d = dir.resolve("d");
        String sizes = "gateway: 2\npricing: 1\nledger: 1\nstore: 3\n";
        Path topology = Files.writeString(dir.resolve("t.yaml"), sizes);
        try (TestCluster running = TestCluster.up(d, topology.toString())) {
            Files.writeString(topology, sizes + "limits: {'merchant:flood': 5, 'merchant:blocked': 0}");
            tallowpay("apply", "--dir", d, "--topology", topology).ok();
            long began = System.nanoTime();
            var admitted = new AtomicInteger();
            var flooding = new AtomicBoolean(true);
            var flood = CompletableFuture.runAsync(
                    () -> {
                        for (int request = 0; flooding.get(); request++) {
                            if (read(running, request % 2, "merchant:flood").status() == 200) {
                                admitted.incrementAndGet();
                            }
                            LockSupport.parkNanos(10_000_000);
                        }
                    },
                    Thread::startVirtualThread);
            try {
                Eventually.until("the flood to be served at its limit", () -> admitted.get() >= 60);
                assertThat(running.read("merchant:other", "/v1/account").status())
                        .isEqualTo(200);
                assertThat(tallowpay("top", "--dir", d).ok())
                        .containsPattern("BUSIEST CALLERS.*\nmerchant:flood ")
                        .containsPattern("MOST REFUSED CALLERS.*\nmerchant:flood ")
                        .containsPattern("SLOWEST SHARDS.*\n0, led by store-");
            } finally {
                flooding.set(false);
                flood.join();
            }
            // Gateways that each allowed the whole limit would let in twice as many.
            assertThat(admitted).hasValueLessThan((int) (1.4 * 5 * (2 + (System.nanoTime() - began) / 1e9)));

            var blocked = running.attempt(
                    running.gateway(1), "merchant:blocked", "PUT /v1/products/a", "k", "{\"price\": 1}");
            assertThat(blocked.status()).isEqualTo(429);
            assertThat(blocked.outcome()).isEqualTo("refused");
            tallowpay("apply", "--dir", d, "--topology", Files.writeString(topology, sizes))
                    .ok();
            assertThat(running.read("merchant:blocked", "/v1/products/a").status())
                    .isEqualTo(404);
        }
    }

    @Test
    void aDrainedHostGivesUpItsLeaderAndItsCallers() throws IOException {
        Path d = dir.resolve("d");
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 3, pricing: 3, ledger: 3, store: 3, hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}, base_port: %s}
                """.formatted(freeBasePort()));
        try (TestCluster running = TestCluster.up(d, topology.toString())) {
            Cluster cluster = running.control();
            Host host = running.leader(0).host();
            Slot gateway = cluster.slots(Tier.GATEWAY).stream()
                    .filter(slot -> slot.host().equals(host))
                    .findAny()
                    .orElseThrow();
            String other = host.name().equals("a") ? "b" : "a";

            // The control group's leader may have yet to hear that all are ready.
            Eventually.until(
                    "the drain",
                    () -> tallowpay("drain", "--dir", d, host.name()).exitCode() == 0);
            assertThat(running.leader(0).host()).isNotEqualTo(host);
            awaitFitness(running, gateway, 503);
            Eventually.until(
                    "it to serve who stays",
                    () -> read(running, gateway.index(), "shopper:ann").status() == 200);
            assertThat(tallowpay("status", "--dir", d).ok()).contains("Host " + host.name() + " is drained");
            assertThat(Eventually.get("metrics", () -> AdminClient.get(cluster.daemon("control-0"), "/metrics")))
                    .contains("tallowpay_host_drained{name=\"" + host.name() + "\"} 1");
            assertRefused("cannot do without " + other, "drain", "--dir", d, other);

            tallowpay("drain", "--dir", d, host.name(), "--undo").ok();
            awaitFitness(running, gateway, 200);
        }
    }

    private static void awaitFitness(TestCluster running, Slot gateway, int status) {
        Eventually.until(
                "/fitz to answer " + status,
                () -> running.attempt(gateway, "shopper:ann", "GET /fitz", "", "")
                                .status()
                        == status);
    }

    private static TestCluster.Answer read(TestCluster running, int gateway, String subject) {
        return running.attempt(running.gateway(gateway), subject, "GET /v1/account", "", "");
    }

    private static void topUpUntilLogged(TestCluster running, Path log, String words) {
        Eventually.until(log.getFileName() + " to say: " + words, () -> {
            Consoles.each(
                    Stream.generate(() -> UUID.randomUUID().toString())
                            .limit(20)
                            .toList(),
                    key -> running.attempt(running.gateway(0), "operator:" + key, "POST /v1/top-ups", key, TOP_UP));
            return Shell.run("grep", "-qF", words, log).exitCode() == 0;
        });
    }

    private static void awaitPassingCheck(Path d) {
        Eventually.until(
                "the check to pass",
                () -> tallowpay("status", "--dir", d, "--check").exitCode() == 0);
    }
}
