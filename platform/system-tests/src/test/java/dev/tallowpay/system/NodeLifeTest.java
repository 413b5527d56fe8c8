package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Launch;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.node.Assembly;
import dev.tallowpay.node.Launcher;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node's process as a supervisor sees it: probes, SIGTERM and crashes. */
class NodeLifeTest {
    private static final String CHECKOUT =
            "{\"merchant\": \"m\", \"items\": [{\"sku\": \"a\", \"quantity\": 1}], \"expected_total\": 1}";

    @TempDir
    Path dir;

    @Test
    void probesIgnoreADeadDependencyAndStatusNamesIt() {
        Shell.require("curl");
        try (TestCluster running = TestCluster.up(dir, "tiny")) {
            Cluster cluster = running.control();
            cluster.kill(cluster.slots(Tier.STORE));

            assertThat(running.attempt(running.gateway(0), "shopper:ann", "GET /v1/account", "", "")
                            .definite())
                    .isFalse();

            for (String name : List.of("gateway-0", "pricing-0", "ledger-0")) {
                for (String probe : List.of("/livez", "/readyz")) {
                    Shell.run(
                                    "curl",
                                    "-sf",
                                    "--noproxy",
                                    "*",
                                    cluster.slot(name).adminUrl() + probe)
                            .ok();
                }
            }
            assertThat(cluster.status().getFirst().facts().get("shedding_per_s"))
                    .isNotEmpty();
        }
    }

    @Test
    void nodesBehindAGatewayYieldToIt() throws IOException {
        try (TestCluster running = TestCluster.up(dir, "tiny")) {
            Cluster cluster = running.control();
            int gateway = niceness(cluster, "gateway-0");

            for (String name : List.of("pricing-0", "ledger-0", "store-0")) {
                assertThat(niceness(cluster, name)).as(name).isEqualTo(Math.min(19, gateway + 5));
            }
        }
    }

    /** Launched from here, and not by the command, a replica has to unpack RocksDB's library. */
    @Test
    void aCrashLoopPilesUpNoTemporaryFiles() throws IOException {
        try (TestCluster running = TestCluster.up(dir, "tiny")) {
            Cluster cluster = running.control();
            Path first = rocksLibrary(cluster);
            cluster.kill(List.of(cluster.slot("store-0")));
            new Startup(cluster).up();

            assertThat(rocksLibrary(cluster)).startsWith(dir);
            assertThat(first).doesNotExist();
        }
    }

    private static Path rocksLibrary(Cluster cluster) throws IOException {
        return Files.readAllLines(
                        Path.of("/proc/" + cluster.pid(cluster.slot("store-0")).orElseThrow() + "/maps"))
                .stream()
                .filter(line -> line.contains("librocksdbjni"))
                .map(line -> Path.of(line.substring(line.indexOf('/'))))
                .findAny()
                .orElseThrow();
    }

    private static int niceness(Cluster cluster, String name) throws IOException {
        String stat = Files.readString(
                Path.of("/proc/" + cluster.pid(cluster.slot(name)).orElseThrow() + "/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }

    @Test
    void aRollingRestartLosesNoRequest() {
        try (TestCluster running = TestCluster.up(dir, "small")) {
            Cluster cluster = running.control();
            running.write("merchant:m", "PUT /v1/products/a", "price", "{\"price\": 1}");
            AtomicBoolean restarting = new AtomicBoolean(true);
            AtomicInteger sent = new AtomicInteger();
            Queue<TestCluster.Answer> answers = new ConcurrentLinkedQueue<>();

            try (var shoppers = Executors.newCachedThreadPool()) {
                for (int i = 0; i < 4; i++) {
                    shoppers.execute(() -> {
                        while (restarting.get()) {
                            String shopper = "shopper:s" + sent.incrementAndGet();
                            answers.add(
                                    running.attempt(running.gateway(0), shopper, "POST /v1/checkouts", "k", CHECKOUT));
                        }
                    });
                }
                try {
                    for (String name : List.of(
                            "pricing-0", "pricing-1", "pricing-2", "pricing-3", "ledger-0", "ledger-1", "ledger-2")) {
                        restart(cluster, cluster.slot(name));
                    }
                } finally {
                    restarting.set(false);
                }
            }

            assertThat(answers)
                    .hasSize(sent.get())
                    .filteredOn(answer -> answer.outcome().equals("unknown"))
                    .isEmpty();
            long applied =
                    answers.stream().filter(answer -> answer.status() == 201).count();
            assertThat(applied).isPositive();
            Eventually.until("the merchant's credit", () -> running.balance("merchant:m") == applied);
        }
    }

    @Test
    void aBugOrAFullHeapEndsTheProcess() throws IOException {
        Cluster cluster = Setup.init(dir, Topology.load("tiny"))
                .launching(slot -> new Launch(Faulty.class.getName(), List.of(), Map.of(), List.of()));
        List<Slot> faulty = List.of(cluster.slot("pricing-0"), cluster.slot("ledger-0"));
        try {
            new Startup(cluster).start(faulty);
            Eventually.until(
                    "both nodes to end",
                    () -> faulty.stream().allMatch(slot -> cluster.pid(slot).isEmpty()));
        } finally {
            // The control member has started with them.
            cluster.killAll();
        }

        assertThat(Files.readString(cluster.logFile(faulty.get(0)))).contains("\"level\":\"error\"", "planted bug");
        assertThat(Files.readString(cluster.logFile(faulty.get(1)))).contains("OutOfMemoryError");
    }

    private static void restart(Cluster cluster, Slot slot) {
        cluster.stop(List.of(slot));
        assertThat(cluster.logFile(slot)).content().contains("\"message\":\"stopped\"");
        new Startup(cluster).start(List.of(slot));
        Eventually.until(
                slot.name() + " to be ready",
                () -> cluster.status(List.of(slot)).getFirst().state() == NodeStatus.State.READY);
    }

    /** A pricing node that throws on its loop, and a ledger that fills its heap. */
    static final class Faulty implements Assembly {
        private final List<byte[]> hoard = new ArrayList<>();

        public static void main(String[] args) {
            Launcher.run(args, new Faulty());
        }

        @Override
        public Node decorate(Node node) {
            node.loop().execute(() -> {
                while (node.self().tier() == Tier.LEDGER) {
                    hoard.add(new byte[1 << 24]);
                }
                throw new IllegalStateException("planted bug, with " + hoard.size() + " blocks hoarded");
            });
            return node;
        }
    }
}
