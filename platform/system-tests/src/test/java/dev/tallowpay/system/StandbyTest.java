package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.OperatingSystemMXBean;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.change.Reshaping;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Standbys;
import dev.tallowpay.cluster.process.Standbys.Standby;
import dev.tallowpay.cluster.standby.Demand;
import dev.tallowpay.cluster.standby.LoadMeter;
import dev.tallowpay.cluster.standby.Rehearsals;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyTest {
    private static final String TOP_UP = "{\"shopper\": \"s0\", \"amount\": 7}";

    @TempDir
    Path dir;

    @BeforeAll
    static void theMachineCanAffordSix() {
        assumeTrue(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >= 12L << 30,
                "needs 12 GiB of memory");
    }

    @Test
    void standbysTakeDeadNodesPlacesAndBringNothingOfTheirRehearsal() throws IOException {
        Shell.require("ss");
        try (TestCluster running = TestCluster.up(Setup.init(dir.resolve("d"), topology(256, "restart: true")))) {
            Cluster cluster = running.control();
            running.write("operator:o", "POST /v1/top-ups", "k", TOP_UP);
            new Demand(cluster).noteLoad(_ -> 100);
            new Rehearsals(cluster).now(_ -> {});
            assertThat(standbys(cluster)).as("at a light load").isEmpty();

            double arrivals = arrivals(running.gateway(0));
            assertThat(arrivals).isPositive();
            assertThat(arrivals(cluster.slot("ledger-0"))).isPositive();
            new Demand(cluster).noteLoad(_ -> 50_000);
            new Rehearsals(cluster).now(_ -> {});
            List<Standby> standbys = standbys(cluster);
            assertThat(standbys)
                    .as(Files.readString(new Standbys(cluster.folder()).log()))
                    .hasSize(6)
                    .allMatch(Standby::isReady);
            assertThat(arrivals(running.gateway(0)))
                    .as("requests to the real gateway")
                    .isEqualTo(arrivals);
            assertThat(listedAsStandbys(cluster))
                    .containsExactlyElementsOf(
                            standbys.stream().map(Standby::pid).toList());
            assertThat(cluster.folder().run("standbys/rehearsal")).doesNotExist();
            assertThat(Shell.run("ss", "--no-header", "--all", "--tcp", "--udp", "--processes")
                            .ok())
                    .doesNotContain(standbys.stream()
                            .map(standby -> "pid=" + standby.pid() + ",")
                            .toList());

            cluster.kill(cluster.slots(Tier.STORE));
            new Startup(cluster).start(cluster.slots(Tier.STORE));
            assertThat(cluster.slots(Tier.STORE).stream()
                            .map(store -> cluster.pid(store).orElseThrow()))
                    .containsExactlyInAnyOrderElementsOf(pids(standbys, Tier.STORE));

            CommandTest.process(cluster, "gateway-0").destroyForcibly();
            Eventually.until(
                    "the agent to restart the gateway",
                    () -> pids(standbys, Tier.GATEWAY)
                            .contains(cluster.pid(running.gateway(0)).orElse(0)));
            assertThat(arrivals(running.gateway(0)))
                    .as("its metrics begin afresh")
                    .isZero();
            assertThat(running.write("operator:o", "POST /v1/top-ups", "k", TOP_UP)
                            .replayed())
                    .isTrue();
            // The rehearsal has accounts of these names too.
            assertThat(running.balance("shopper:s0")).isEqualTo(7);
            assertThat(running.balance("merchant:m0")).isZero();
            assertThat(cluster.logFile(running.gateway(0))).content().contains("from a standby");

            List<Slot> ledger = cluster.slots(Tier.LEDGER);
            new Reshaping(cluster, topology(200, "restart: true"), _ -> {}).run();
            cluster.stop(ledger);
            new Startup(cluster).start(ledger);
            assertThat(cluster.pid(ledger.getFirst()).orElseThrow()).isNotIn(pids(standbys, Tier.LEDGER));
            Eventually.until(
                    "the outdated standby to be ended",
                    () -> pids(standbys, Tier.LEDGER).stream().noneMatch(StandbyTest::runs));
            assertThat(running.balance("shopper:s0")).isEqualTo(7);

            assertThat(pids(standbys, Tier.PRICING)).allMatch(StandbyTest::runs);
            cluster.down();
            assertThat(standbys).noneMatch(standby -> runs(standby.pid()));
            assertThat(cluster.folder().run("standbys")).isEmptyDirectory();
        }
    }

    @Test
    void whenAskedToUpMakesANewClusterOfRehearsedProcessesButDoesNotHoldUpOneThatHasRun() throws IOException {
        try (TestCluster running =
                TestCluster.up(Setup.init(dir.resolve("d"), topology(256, "standbys: always, tls: true")))) {
            Cluster cluster = running.control();
            running.write("operator:o", "POST /v1/top-ups", "k", TOP_UP);
            cluster.down();
            new Startup(cluster).up();
            assertThat(running.balance("shopper:s0")).isEqualTo(7);
            cluster.down();

            for (Slot node : cluster.slots()) {
                assertThat(Files.readAllLines(cluster.logFile(node)))
                        .filteredOn(line -> line.contains("started as pid"))
                        .map(line -> line.contains("from a standby"))
                        .as("the starts of %s", node.name())
                        .containsExactly(true, false);
            }
        }
    }

    /** Without the optimising compiler, which would only take CPU from other tests. */
    private Topology topology(int ledgerHeapMib, String more) throws IOException {
        Path file = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: &one {nodes: 1, jvm_flags: &flags ["-XX:TieredStopAtLevel=1"]}, pricing: *one,
                 ledger: {nodes: 1, heap_mib: %s, jvm_flags: *flags}, store: {nodes: 3, jvm_flags: *flags}, %s}
                """.formatted(ledgerHeapMib, more));
        return Topology.load(file.toString());
    }

    private static List<Standby> standbys(Cluster cluster) {
        return new Standbys(cluster.folder()).list();
    }

    private static List<Long> pids(List<Standby> standbys, Tier tier) {
        return standbys.stream()
                .filter(standby -> standby.tier() == tier)
                .map(Standby::pid)
                .toList();
    }

    private static List<Long> listedAsStandbys(Cluster cluster) throws IOException {
        JsonNode nodes = new ObjectMapper()
                .readTree(cluster.folder().manifest().toFile())
                .required("nodes");
        return nodes.valueStream()
                .filter(node -> node.path("tier").asText().equals("standby"))
                .map(node -> node.path("pid").asLong())
                .toList();
    }

    private static double arrivals(Slot node) {
        return LoadMeter.arrivals(
                Eventually.get("the metrics of " + node.name(), () -> AdminClient.get(node, "/metrics")));
    }

    /** One that has ended, and that no parent has waited for, has no program. */
    private static boolean runs(long pid) {
        return Files.exists(Path.of("/proc/" + pid + "/exe"));
    }
}
