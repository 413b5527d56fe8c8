package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.cut.Groups;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.control.plan.Charters;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Failures that a cluster gets over with no command, while every checkout must be applied once. */
class RepairTest extends CommandTest {
    private static final List<String> STORE_HOSTS = List.of("s0", "s1", "s2", "s3", "s4");

    @Test
    void aHostDiesAndIsRepairedAndThenASecond() throws IOException {
        try (TestCluster cluster = onFiveStoreHosts("{nodes: 3, spare: 1}");
                Shoppers shoppers = new Shoppers(cluster)) {
            for (int death = 0; death < 2; death++) {
                shoppers.awaitMore(100);
                Host victim = replicas(cluster).getFirst().host();
                destroy(victim.name());

                Eventually.until(
                        "the repair",
                        () -> replicas(cluster).size() == 3
                                && replicas(cluster).stream()
                                        .noneMatch(replica -> replica.host().equals(victim)));
            }
            assertChargedOnce(cluster, shoppers);
        }
    }

    @Test
    void twoOfFiveReplicasDieAtOnce() throws IOException {
        try (TestCluster cluster = onFiveStoreHosts("{nodes: 5, replicas: 5}");
                Shoppers shoppers = new Shoppers(cluster)) {
            shoppers.awaitMore(100);
            String leaders = new Groups(cluster.control()).leader(0).host().name();

            destroy(leaders, leaders.equals("s4") ? "s3" : "s4");

            assertChargedOnce(cluster, shoppers);
        }
    }

    @Test
    void aChangeEndsThoughTheControlGroupsLeaderIsKilledAgainAndAgain() throws IOException {
        Path d = dir.resolve("d");
        String shape =
                "{gateway: 1, pricing: %s, ledger: 1, store: %s, opening_credit: 100000000, hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}}";
        Path grown = Files.writeString(dir.resolve("grown.yaml"), shape.formatted(2, 6));
        try (TestCluster cluster = TestCluster.up(
                        d,
                        Files.writeString(dir.resolve("t.yaml"), shape.formatted(1, 3))
                                .toString());
                Shoppers shoppers = new Shoppers(cluster)) {
            Cluster control = cluster.control();
            shoppers.awaitMore(100);
            applyThroughKillsOfTheLeader(control, grown);
            assertThat(Placement.of(Cluster.open(d).slotTable()).slotsOf(1).size())
                    .isEqualTo(Placement.SLOTS / 2);
            Eventually.until(
                    "the leaders to part",
                    () -> !cluster.leader(0).host().equals(cluster.leader(1).host()));

            applyThroughKillsOfTheLeader(control, dir.resolve("t.yaml"));
            assertThat(control.layout().groups()).containsExactly(0);
            assertChargedOnce(cluster, shoppers);
        }
    }

    @Test
    void withTheControlGroupDeadCheckoutsGoOnAndAnyOneNodeRestarts() {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "tiny");
                Shoppers shoppers = new Shoppers(cluster)) {
            Cluster control = cluster.control();
            List<Daemon> dead = List.of(control.daemon("control-0"), control.daemon("agent"));
            control.kill(dead);

            for (Slot node : List.of(
                    control.slot("gateway-0"),
                    control.slot("pricing-0"),
                    control.slot("ledger-0"),
                    cluster.leader(0))) {
                control.kill(List.of(node));
                tallowpay("start", "--dir", control.dir(), node.name()).ok();
                shoppers.awaitMore(50);
            }

            assertThat(dead).allMatch(daemon -> control.pid(daemon).isEmpty());
            assertChargedOnce(cluster, shoppers);
        }
    }

    @Test
    void withRestartANodeThatExitsComesBackAndOneThatWasStoppedDoesNot() throws IOException {
        Path topology = Files.writeString(
                dir.resolve("t.yaml"),
                "{gateway: 1, pricing: 2, ledger: 1, store: 3, restart: true, opening_credit: 7}");
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), topology.toString())) {
            Cluster control = cluster.control();
            tallowpay("stop", "--dir", control.dir(), "pricing-1").ok();

            for (int exit = 0; exit < 2; exit++) {
                ProcessHandle ledger = process(control, "ledger-0");
                ledger.destroyForcibly();
                Eventually.until(
                        "the restart",
                        () -> control.pid(control.slot("ledger-0")).orElse(ledger.pid()) != ledger.pid());
                assertThat(cluster.balance("shopper:ann")).isEqualTo(7);
            }

            assertThat(control.folder().manifest())
                    .content()
                    .contains("\"pid\" : " + process(control, "ledger-0").pid());
            assertThat(control.pid(control.slot("pricing-1"))).isEmpty();
        }
    }

    @Test
    void aLostControlGroupIsRecoveredAsAnotherClusterWithAllItsData() throws IOException {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            Cluster control = cluster.control();
            String old = control.token("shopper:ann", Duration.ofHours(1));
            cluster.write("operator:o", "POST /v1/top-ups", "k", "{\"shopper\": \"ann\", \"amount\": 1}");
            assertRefused("needs no recovery", "recover", "--dir", d);
            // No view follows this start, so nothing has made the agent look.
            tallowpay("stop", "--dir", d, "gateway-0").ok();
            tallowpay("rotate", "--dir", d, "token").ok();
            tallowpay("start", "--dir", d, "gateway-0").ok();
            String newest = control.token("shopper:ann", Duration.ofHours(1));
            Path missed = dir.resolve("missed");
            Files.createDirectory(missed);
            for (String part : List.of("view", "link.key", "topology.yaml")) {
                copy(d.resolve(part), missed.resolve(part));
            }
            control.kill(List.of(control.daemon("control-0")));
            Folders.delete(control.folder().list(d, "control-*").getFirst());
            assertThat(tallowpay("status", "--dir", d).ok()).endsWith("tallowpay recover --dir " + d);

            tallowpay("recover", "--dir", d).ok();
            tallowpay("up", "--dir", d).ok();

            assertRefused("runs with another link.key", "recover", "--dir", missed);
            assertThat(statuses(control, newest)).containsExactly("401");
            assertThat(statuses(control, old)).containsExactly("401");
            assertThat(cluster.balance("shopper:ann")).isEqualTo(100_000_001);
        }
    }

    @Test
    void aRecoveryThatEndedWithItsCharterCanBeRepeated() throws IOException {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            Cluster control = cluster.control();
            cluster.write("operator:o", "POST /v1/top-ups", "k", "{\"shopper\": \"ann\", \"amount\": 1}");
            control.killAll();
            control.reload();
            Folders.delete(control.folder().list(d, "control-*").getFirst());
            ClusterState lost = control.view();
            control.learn(
                    Charters.recover(lost, Set.of(lost.getHosts(0).getName()), ClusterState::getSpec, new Random(1)));

            // The charter's own member starts with the agent, and may lead in time or not.
            assertThat(tallowpay("recover", "--dir", d))
                    .satisfiesAnyOf(
                            Shell.Result::ok, again -> assertThat(again.err()).contains("needs no recovery"));

            tallowpay("up", "--dir", d).ok();
            assertThat(cluster.balance("shopper:ann")).isEqualTo(100_000_001);
        }
    }

    @Test
    void aGroupGoesOnFromDataThatIsOlderThanTwoOfItsSeatsHolders() throws IOException {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            Cluster control = cluster.control();
            cluster.write("operator:o", "POST /v1/top-ups", "k", "{\"shopper\": \"ann\", \"amount\": 1}");
            new Stores(cluster).assertAgree();
            control.stop(List.of(control.slot("store-0")));
            copy(d.resolve("store-0"), dir.resolve("old"));
            new Startup(control).up();
            tallowpay("replace", "--dir", d, "store-1").ok();
            tallowpay("replace", "--dir", d, "store-2").ok();

            tallowpay("stop", "--dir", d, "--force", "store-0", "store-1", "store-2")
                    .ok();
            for (Slot store : control.slots(Tier.STORE)) {
                Folders.delete(control.dataDir(store));
            }
            copy(dir.resolve("old"), d.resolve("store-0"));
            copy(dir.resolve("old"), d.resolve("store-1"));
            Files.delete(d.resolve("store-1/log/identity"));
            tallowpay("start", "--dir", d, "store-0", "store-1", "store-2").ok();
            Eventually.until(
                    "status to name the command",
                    () -> tallowpay("status", "--dir", d).ok().endsWith("--accept-loss"));
            tallowpay("replace", "--dir", d, "store-1", "--accept-loss").ok();

            assertThat(cluster.read("operator:o", "/v1/keys/k")
                            .body()
                            .path("state")
                            .asText())
                    .isEqualTo("applied");
        }
    }

    private TestCluster onFiveStoreHosts(String store) throws IOException {
        String hosts = STORE_HOSTS.stream()
                .map(host -> "%s: {address: 127.0.1.%s, tiers: [store]}".formatted(host, 1 + STORE_HOSTS.indexOf(host)))
                .collect(Collectors.joining(", "));
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
            {gateway: 1, pricing: 1, ledger: 1, store: %s, repair_after: 5s, opening_credit: 100000000,
             hosts: {app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, %s}}
            """.formatted(store, hosts));
        tallowpay("init", "--dir", dir.resolve("app"), "--topology", topology).ok();
        STORE_HOSTS.forEach(host -> copy(dir.resolve("app"), dir.resolve(host)));
        upOnHosts(Stream.concat(Stream.of("app"), STORE_HOSTS.stream()).toArray(String[]::new));
        return TestCluster.up(Cluster.open(dir.resolve("app")));
    }

    private void destroy(String... hosts) throws IOException {
        Stream.of(hosts)
                .map(host -> Cluster.open(dir.resolve(host)))
                .flatMap(host -> host.localDaemons().stream()
                        .flatMap(daemon -> host.pid(daemon).stream().boxed()))
                .flatMap(pid -> ProcessHandle.of(pid).stream())
                .toList()
                .forEach(ProcessHandle::destroyForcibly);
        for (String host : hosts) {
            Cluster.open(dir.resolve(host)).killAll();
            Folders.delete(dir.resolve(host));
        }
    }

    /** The longest-serving first. */
    private static List<Slot> replicas(TestCluster cluster) {
        return Cluster.open(cluster.control().dir()).layout().allSlots().stream()
                .filter(Slot::isReplica)
                .sorted(Comparator.comparingInt(Slot::id))
                .toList();
    }

    private static void applyThroughKillsOfTheLeader(Cluster control, Path topology) throws IOException {
        Path d = control.dir();
        killOnceItSays("Waiting", "apply", "--dir", d, "--topology", topology);
        int kills = 0;
        for (ClusterState view = Cluster.open(d).view();
                view.getApplying();
                view = Cluster.open(d).view()) {
            long version = view.getVersion();
            List<Daemon> leader = List.of(controlLeader(control));
            control.kill(leader);
            new Startup(control).start(leader);
            kills++;
            Eventually.until("the next step", () -> Cluster.open(d).view().getVersion() > version);
        }
        assertThat(kills).isPositive();
        control.reload();
    }

    private static Daemon controlLeader(Cluster cluster) {
        return Eventually.get(
                "a leader of the control group",
                () -> AdminClient.answers(cluster.layout().members()).entrySet().stream()
                        .filter(member -> NodeStatus.leads(member.getValue()))
                        .map(Map.Entry::getKey)
                        .findAny());
    }

    private static void assertChargedOnce(TestCluster cluster, Shoppers shoppers) {
        shoppers.awaitMore(100);
        shoppers.close();
        List<Shoppers.Order> orders = shoppers.acknowledged();
        Eventually.until("every charge to arrive once", () -> Shoppers.merchantsHave(cluster) == orders.size());
        orders.stream()
                .collect(Collectors.groupingBy(Shoppers.Order::shopper, Collectors.counting()))
                .forEach((shopper, paid) -> assertThat(cluster.balance(shopper)).isEqualTo(100_000_000 - paid));
        assertThat(orders.subList(0, 100))
                .allMatch(order -> order.settle(cluster).replayed());
        assertThat(tallowpay("books", "--dir", cluster.control().dir()).ok()).contains("The books balance.");
    }
}
