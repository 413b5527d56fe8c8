package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.ApiClient;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.FreePorts;
import dev.tallowpay.cluster.NodeStatus;
import dev.tallowpay.cluster.Planner;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.cluster.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.node.map.MapFolder;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Cluster folders that are copied, edited, mixed up or left open. */
class ClusterFolderTest extends CommandTest {
    @Test
    void aCopyOfARunningClustersFolderNeverActsOnTheOriginal() throws IOException {
        Path d = dir.resolve("d");
        Path copy = dir.resolve("copy");
        tallowpay("up", "--dir", d, "--topology", "tiny").ok();
        Cluster original = Cluster.open(d);
        original.stop(List.of(original.slot("store-2")));
        List<ProcessHandle> nodes = processes(original);
        copy(d, copy);

        assertThat(tallowpay("status", "--dir", copy).ok().lines().skip(1)).allMatch(line -> line.contains(" down "));
        tallowpay("stop", "--dir", copy, "gateway-0").ok();
        tallowpay("down", "--dir", copy).ok();
        assertRefused("copy of a running cluster", "start", "--dir", copy, "store-2");
        assertRefused("copy of a running cluster", "books", "--dir", copy);
        assertRefused("copy of a running cluster", "backup", "--dir", copy, "--out", dir.resolve("backup"));
        assertRefused("copy of a running cluster", "accept-loss", "--dir", copy, "0");
        assertThat(tallowpay("up", "--dir", copy).ok())
                .contains(Cluster.open(copy).slot("gateway-0").url().toString())
                .doesNotContain(original.slot("gateway-0").url().toString());
        tallowpay("down", "--dir", copy).ok();

        Path topology = copy.resolve("topology.yaml");
        int port = original.slot("gateway-0").url().getPort();
        Files.writeString(topology, Files.readString(topology) + "base_port: " + port + "\n");
        assertRefused("copy of a running cluster", "up", "--dir", copy);

        assertThat(nodes).hasSize(5).allMatch(ProcessHandle::isAlive);
        assertThat(processes(Cluster.open(copy))).isEmpty();
    }

    @Test
    void aStoppedFolderKeepsItsMapBesideItsRunningCopy() throws IOException {
        Path d = dir.resolve("d");
        Path trial = dir.resolve("trial");
        Cluster original = Cluster.init(d, Topology.load("tiny"));
        original.start(original.slots(Tier.STORE));
        original.kill(original.slots());
        copy(d, trial);
        Cluster copy = Cluster.init(trial, original.topology().withNodes(Map.of(Tier.LEDGER, 2)));
        copy.start(copy.slots(Tier.STORE).subList(0, 1));
        Eventually.until(
                "the copy to answer",
                () -> copy.status().stream().anyMatch(node -> node.facts().has("pid")));

        assertThat(tallowpay("status", "--dir", d).ok()).doesNotContain("ledger-1");
        tallowpay("init", "--dir", d).ok();

        assertThat(Cluster.open(d).map()).isEqualTo(original.map());
    }

    @Test
    void aStoppedHostCannotChangeItsPortsAloneAndComesUpThroughAnyGateway() throws IOException {
        initThreeHosts(1);
        upOnHosts("a", "b", "c");
        Path c = dir.resolve("c");
        Cluster hostC = Cluster.open(c);
        hostC.kill(hostC.localSlots());
        Cluster hostA = Cluster.open(dir.resolve("a"));
        hostA.kill(List.of(hostA.slot("gateway-0")));
        String text = Files.readString(c.resolve("topology.yaml"));

        Files.writeString(c.resolve("topology.yaml"), text.replaceFirst("base_port: [0-9]+", "base_port: 1024"));
        assertRefused("running with another topology", "init", "--dir", c);

        Files.writeString(c.resolve("topology.yaml"), text);
        tallowpay("up", "--dir", c).ok();
    }

    @Test
    void aClusterComesUpWithAGroupThatIsOnlyPlanned() throws IOException {
        Cluster cluster = Cluster.init(dir.resolve("d"), Topology.load("tiny"));
        Topology grown = cluster.topology().withNodes(Map.of(Tier.STORE, 6));
        try (FreePorts ports = new FreePorts(grown)) {
            new MapFolder(cluster.dir().resolve("map"))
                    .offer(Planner.plan(cluster.map(), grown, ports.beside(cluster.map())));

            cluster.up();
        }

        assertThat(cluster.status()).hasSize(9).allMatch(node -> node.state() == NodeStatus.State.READY);
    }

    @Test
    void runningNodesStayWithAFolderThatIsMoved() throws IOException {
        Path d = dir.resolve("d");
        Path moved = dir.resolve("moved");
        String topUp = "{\"shopper\": \"ann\", \"amount\": 1}";
        tallowpay("up", "--dir", d, "--topology", "tiny").ok();
        Files.move(d, moved);
        try (TestCluster cluster = TestCluster.up(Cluster.open(moved))) {
            cluster.write("operator:o", "POST /v1/top-ups", "k", topUp);
            tallowpay("books", "--dir", moved).ok();
            cluster.control().down();
            assertThat(d).doesNotExist();

            cluster.control().up();
            assertThat(cluster.balance("shopper:ann")).isEqualTo(100_000_001);
        }
    }

    @Test
    void anEditedTopologyTakesEffectOnlyAfterDownAndUp() throws IOException {
        Path d = dir.resolve("d");
        Path first = Files.writeString(
                dir.resolve("t.yaml"), "{gateway: 1, pricing: 1, ledger: 2, store: 3, opening_credit: 700}");
        Path edited = d.resolve("topology.yaml");
        try (TestCluster cluster = TestCluster.up(d, first.toString())) {
            Files.writeString(edited, "{gateway: 1, pricing: 1, ledger: 1, store: 3, opening_credit: 5}");
            tallowpay("stop", "--dir", d, "ledger-0", "ledger-1").ok();
            assertThat(tallowpay("start", "--dir", d, "ledger-0", "ledger-1").err())
                    .contains("topology.yaml has been edited");
            cluster.control().awaitReady(Duration.ofMinutes(1));
            assertThat(cluster.balance("shopper:ann")).isEqualTo(700);
            Files.writeString(edited, "{gateway: 1, pricing: 1, ledger: 1, store: 3, opening_credit: 700}");
            assertRefused("running with another topology", "up", "--dir", d);

            List<ProcessHandle> nodes = processes(cluster.control());
            Files.writeString(edited, "{gateway: [");
            Files.delete(d.resolve("run/pricing-0.pid"));
            tallowpay("down", "--dir", d).ok();
            Eventually.until("all nodes to end", () -> nodes.stream().noneMatch(ProcessHandle::isAlive));
            assertThat(nodes).hasSize(7);
        }

        Files.writeString(edited, "{gateway: 1, pricing: 1, ledger: 1, store: 3, opening_credit: 5}");
        assertRefused("written with opening_credit 700", "up", "--dir", d);
        Files.writeString(edited, "{gateway: 1, pricing: 1, ledger: 1, store: 3, opening_credit: 700} # ours");
        tallowpay("up", "--dir", d).ok();
        assertThat(processes(Cluster.open(d))).hasSize(6);
        assertThat(edited).content().contains("# ours");
    }

    @Test
    void otherUsersCanReadOnlyWhatToolsNeed() throws IOException {
        Path d = dir.resolve("d");
        Path volume = Files.createDirectory(dir.resolve("volume"));
        tallowpay("init", "--dir", d, "--topology", "tiny").ok();
        Files.createSymbolicLink(d.resolve("store-1"), volume);
        String up = "umask 022 && ./tallowpay up --dir \"$0\" && ./tallowpay down --dir \"$0\"";

        Shell.run("sh", "-c", up, d).ok();
        assertThat(Shell.run("find", "-L", d, "-type", "f", "-perm", "/077", "-not", "-empty", "-printf", "%P\\n")
                        .ok()
                        .lines())
                .containsExactlyInAnyOrder("cluster.json", "prometheus-targets.json");

        Shell.run("chmod", "-R", "go+rX", d, volume).ok();
        Shell.run("sh", "-c", up, d).ok();
        for (String name : List.of("store-0", "store-1", "logs", "run", "token.key", "link.key", "salt.key")) {
            assertThat(mode(d.resolve(name))).as(name).endsWith("------");
        }
    }

    @Test
    void secretsThatAreSwappedUnderRunningNodesHarmNoneAndStartNone() throws IOException {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            cluster.control().stop(List.of(cluster.control().slot("store-2")));
            for (String name : List.of("token.key", "link.key", "salt.key")) {
                Path file = d.resolve(name);
                String own = Files.readString(file);
                Files.writeString(file, "x".repeat(64));
                assertRefused(name, "start", "--dir", d, "store-2");
                assertRefused(name, "up", "--dir", d);
                assertThat(tallowpay("status", "--dir", d).err()).contains(name);
                Files.writeString(file, own);
            }
            Files.move(d.resolve("token.key"), dir.resolve("aside"));
            assertRefused("token.key is missing while nodes run", "up", "--dir", d);
            Files.writeString(d.resolve("token.key"), "short");
            assertRefused("token.key has 5 bytes", "up", "--dir", d);
            copy(dir.resolve("aside"), d.resolve("token.key"));

            assertThat(cluster.balance("shopper:ann")).isEqualTo(100_000_000);
            assertThat(cluster.control().logFile(cluster.gateway(0))).content().doesNotContain("closing the link");
        }
    }

    @Test
    void aHostWithForeignSecretsOrAnotherTopologyIsNamedAndKeptOut() throws IOException {
        initThreeHosts(1);
        Path a = dir.resolve("a");
        Path b = dir.resolve("b");
        Path foreign = dir.resolve("foreign");
        tallowpay("init", "--dir", foreign, "--topology", dir.resolve("t.yaml")).ok();
        copy(b, dir.resolve("fresh"));
        Cluster hostA = Cluster.open(a).onHost("a");
        hostA.start(hostA.localSlots());
        Eventually.until(
                "host a to answer", () -> hostA.status().stream().noneMatch(n -> n.state() == NodeStatus.State.SILENT));

        for (List<String> mixUp : List.of(
                List.of("token.key", "runs with another token.key"),
                List.of("link.key", "runs with another link.key"),
                List.of("tls", "runs with another certificate authority"),
                List.of("tls/node.key", "do not belong together"),
                List.of("tls/ca.pem", "do not belong together"))) {
            copy(foreign.resolve(mixUp.getFirst()), b.resolve(mixUp.getFirst()));
            assertRefused(mixUp.getLast(), "up", "--dir", b, "--host", "b");
            Folders.delete(b);
            copy(dir.resolve("fresh"), b);
        }
        Files.writeString(
                b.resolve("topology.yaml"),
                Files.readString(b.resolve("topology.yaml")).replace("100000000", "5"));
        assertRefused("runs with opening_credit 100000000, not 5", "up", "--dir", b, "--host", "b");

        // As if both had started at one moment, with nobody to ask.
        Cluster hostB = Cluster.open(b).onHost("b");
        hostB.start(hostB.localSlots());
        Shell.Result up = tallowpay("up", "--dir", a, "--host", "a");
        assertThat(up.err()).contains("on host b runs with opening_credit 5");
        assertThat(up.exitCode()).isEqualTo(1);
        Eventually.until(
                "the replicas to refuse each other",
                () -> Shell.run("grep", "-r", "has another link key or topology", a.resolve("logs"))
                                .exitCode()
                        == 0);
    }

    @Test
    void aGatewayWithAForeignTokenKeyEndsThoughNoCommandCouldTell() throws IOException {
        initThreeHosts(1);
        Files.writeString(dir.resolve("b/token.key"), "x".repeat(64));
        Cluster b = Cluster.open(dir.resolve("b")).onHost("b");
        Slot foreign = b.slot("gateway-1");
        b.start(List.of(foreign));
        Eventually.until(
                "the gateway to listen",
                () -> b.status(List.of(foreign)).getFirst().state() == NodeStatus.State.READY);
        try (ApiClient honest = new ApiClient(Cluster.open(dir.resolve("a")))) {
            HttpResponse<String> answer = honest.send(foreign, "shopper:ann", "POST /v1/keys/k/close", "");
            assertThat(answer.statusCode())
                    .as("before the store has been heard")
                    .isEqualTo(503);
            assertThat(answer.headers().firstValue("Outcome")).hasValue("refused");
            assertThat(answer.headers().firstValue("Retry-After")).isPresent();
        }

        for (String name : List.of("a", "c")) {
            Cluster host = Cluster.open(dir.resolve(name)).onHost(name);
            host.start(host.localSlots().stream()
                    .filter(slot -> slot.tier() == Tier.STORE)
                    .toList());
        }

        Eventually.until("the gateway to end", () -> b.pid(foreign).isEmpty());
        assertThat(b.logTail(foreign)).contains("another token.key");
    }

    @Test
    void aHostThatHasSeenTheClusterServeKeepsAnEarlyCopyFromFoundingItAgain() throws IOException {
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: %s, hosts: {
                  app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, db: {address: 127.0.0.3, tiers: [store]}}}
                """.formatted(freeBasePort()));
        Cluster.init(dir.resolve("app"), Topology.load(topology.toString()));
        copy(dir.resolve("app"), dir.resolve("db"));
        copy(dir.resolve("app"), dir.resolve("image"));
        upOnHosts("app", "db");
        Cluster db = Cluster.open(dir.resolve("db"));
        db.kill(db.localSlots());
        Cluster app = Cluster.open(dir.resolve("app"));
        app.kill(app.localSlots());
        Cluster image = Cluster.open(dir.resolve("image")).onHost("db");

        var late = CompletableFuture.runAsync(
                () -> app.start(app.localSlots()), CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS));
        Shell.Result up = tallowpay("up", "--dir", image.dir(), "--host", "db");
        late.join();

        assertThat(up.err()).contains("all three data folders of shard 0 are empty");
        assertThat(up.exitCode()).isEqualTo(1);
    }

    private static List<ProcessHandle> processes(Cluster cluster) {
        return cluster.slots().stream()
                .flatMap(slot -> cluster.pid(slot).stream().boxed())
                .map(pid -> ProcessHandle.of(pid).orElseThrow())
                .toList();
    }
}
