package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.HandOut;
import dev.tallowpay.cluster.start.Readiness;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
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
        new Startup(Setup.init(d, Topology.load("tiny"))).up();
        Cluster.open(d).killAll();
        Cluster original = Cluster.open(d);
        copy(d, trial);
        new Startup(Setup.init(trial, original.topology().withNodes(Map.of(Tier.LEDGER, 2)))).up();

        assertThat(tallowpay("status", "--dir", d).ok()).doesNotContain("ledger-1");
        tallowpay("init", "--dir", d).ok();

        assertThat(Cluster.open(d).view()).isEqualTo(original.view());
    }

    @Test
    void anEditDoesNotKeepOutAHostThatTheClusterWaitsFor() throws IOException {
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: %s,
                 hosts: {a: {address: 127.0.0.2, tiers: [gateway, pricing, store]},
                         c: {address: 127.0.0.4, tiers: [ledger]}}}
                """.formatted(freeBasePort()));
        tallowpay("init", "--dir", dir.resolve("a"), "--topology", topology).ok();
        copy(dir.resolve("a"), dir.resolve("c"));
        upOnHosts("a", "c");
        Path c = dir.resolve("c");
        Cluster.open(c).killAll();
        Files.writeString(
                c.resolve("topology.yaml"),
                Cluster.open(c)
                        .topology()
                        .withNodes(Map.of(Tier.PRICING, 2))
                        .text()
                        .replaceAll("heap_mib: [0-9]+", "heap_mib: 200"));

        assertThat(tallowpay("up", "--dir", c).ok()).contains("Taking writes");

        long ledger = Cluster.open(c).pid(Cluster.open(c).slot("ledger-0")).orElseThrow();
        assertThat(Files.readString(Path.of("/proc/" + ledger + "/cmdline"))).contains("-Xmx200m");
        assertThat(Cluster.open(c)
                        .folder()
                        .topologies()
                        .wanted()
                        .tier(Tier.PRICING)
                        .nodes())
                .isEqualTo(2);
        assertThat(Cluster.open(c).slots(Tier.PRICING)).hasSize(1);
    }

    @Test
    void aStoppedHostCannotChangeItsPortsAloneAndComesUpThroughAnyGateway() throws IOException {
        initThreeHosts(1);
        upOnHosts("a", "b", "c");
        Path c = dir.resolve("c");
        Cluster hostC = Cluster.open(c);
        hostC.killAll();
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
        Cluster cluster = Setup.init(dir.resolve("d"), Topology.load("tiny"));
        new Startup(cluster).up();
        Path grown = Files.writeString(
                dir.resolve("t.yaml"),
                cluster.topology().withNodes(Map.of(Tier.STORE, 6)).text());
        killOnceItSays("store group 1 is founding", "apply", "--dir", cluster.dir(), "--topology", grown);
        cluster.killAll();

        new Startup(cluster).up();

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

            new Startup(cluster.control()).up();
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
            new Readiness(cluster.control(), Duration.ofMinutes(1)).await();
            assertThat(cluster.balance("shopper:ann")).isEqualTo(700);
            Files.writeString(edited, "{gateway: 1, pricing: 1, ledger: 1, store: 3, opening_credit: 700}");
            assertRefused("running with another topology", "up", "--dir", d);

            List<ProcessHandle> nodes = processes(cluster.control());
            Files.writeString(edited, "{gateway: [");
            Files.delete(cluster.control().folder().run(cluster.control().slot("pricing-0"), ".pid"));
            tallowpay("down", "--dir", d).ok();
            Eventually.until("all nodes to end", () -> nodes.stream().noneMatch(ProcessHandle::isAlive));
            assertThat(nodes).hasSize(7);
        }

        Files.writeString(edited, "{gateway: 1, pricing: 1, ledger: 1, store: 3, opening_credit: 5}");
        assertRefused("has opening_credit 700", "up", "--dir", d);
        Files.writeString(edited, "{gateway: 1, pricing: 1, ledger: 1, store: 3, opening_credit: 700} # ours");
        tallowpay("up", "--dir", d).ok();
        assertThat(processes(Cluster.open(d))).hasSize(6);
        assertThat(edited).content().contains("# ours");
    }

    @Test
    void renewingAFolderThatIsNotThereMakesNone() {
        assertRefused("--renew needs a folder from 'init'", "init", "--renew", "--dir", dir.resolve("typo"));
        assertThat(dir.resolve("typo")).doesNotExist();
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
        for (String name : List.of("store-0", "store-1", "logs", "run", "token.key", "link.key", "view")) {
            assertThat(mode(d.resolve(name))).as(name).endsWith("------");
        }
    }

    @Test
    void secretsThatAreSwappedUnderRunningNodesHarmNone() throws IOException {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            cluster.control().stop(List.of(cluster.control().slot("store-2")));
            String own = Files.readString(d.resolve("token.key"));
            Files.writeString(d.resolve("token.key"), "x".repeat(64));
            Files.writeString(d.resolve("link.key"), "short");
            assertRefused("link.key: a key has 32 to", "start", "--dir", d, "store-2");
            Files.delete(d.resolve("link.key"));

            tallowpay("up", "--dir", d).ok();

            assertThat(d.resolve("token.key")).hasContent(own);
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
        upOnHosts("a", "b", "c");
        Cluster.open(b).killAll();
        Folders.delete(b);
        copy(dir.resolve("fresh"), b);

        for (List<String> mixUp : List.of(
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
        assertRefused("has opening_credit 100000000", "up", "--dir", b, "--host", "b");

        Files.writeString(b.resolve("token.key"), "x".repeat(64));
        upOnHosts("b");
        assertThat(b.resolve("token.key")).hasSameBinaryContentAs(a.resolve("token.key"));
        assertThat(Cluster.open(b).topology().openingCredit()).isEqualTo(100_000_000);
    }

    @Test
    void earlyCopiesOnEveryHostFoundAnotherClusterThatTakesNoTokenOfTheFirst() throws IOException {
        initThreeHosts(1);
        copy(dir.resolve("a"), dir.resolve("image"));
        // As on new machines, which have no note of it.
        new HandOut(new Folder(dir.resolve("image"))).forget();
        upOnHosts("a", "b", "c");
        Cluster first = Cluster.open(dir.resolve("a"));
        String token = first.token("shopper:ann", Duration.ofHours(1));
        killAll();
        for (String host : List.of("a", "b", "c")) {
            Folders.delete(dir.resolve(host));
            copy(dir.resolve("image"), dir.resolve(host));
        }

        upOnHosts("a", "b", "c");

        Cluster second = Cluster.open(dir.resolve("a"));
        assertThat(second.id()).isNotEqualTo(first.id());
        assertThat(statuses(second, token)).containsExactly("401", "401");
    }

    @Test
    void aHostThatHasSeenTheClusterServeKeepsAnEarlyCopyFromFoundingItAgain() throws IOException {
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: %s, hosts: {
                  app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, db: {address: 127.0.0.3, tiers: [store]}}}
                """.formatted(freeBasePort()));
        Setup.init(dir.resolve("app"), Topology.load(topology.toString()));
        copy(dir.resolve("app"), dir.resolve("db"));
        copy(dir.resolve("app"), dir.resolve("image"));
        upOnHosts("app", "db");
        Cluster db = Cluster.open(dir.resolve("db"));
        db.killAll();
        Cluster app = Cluster.open(dir.resolve("app"));
        app.killAll();
        Cluster image = Cluster.open(dir.resolve("image")).onHost("db");

        var late = CompletableFuture.runAsync(
                () -> new Startup(app).start(app.localSlots()), CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS));
        Shell.Result up = tallowpay("up", "--dir", image.dir(), "--host", "db");
        late.join();

        assertThat(up.err()).contains("all data folders of shard 0 are empty");
        assertThat(up.exitCode()).isEqualTo(1);
    }

    private static List<ProcessHandle> processes(Cluster cluster) {
        return cluster.slots().stream()
                .flatMap(slot -> cluster.pid(slot).stream().boxed())
                .map(pid -> ProcessHandle.of(pid).orElseThrow())
                .toList();
    }
}
