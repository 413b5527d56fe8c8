package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Advice;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.system.Shoppers.Order;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Machines that come, go and are lost. Each host has a folder of its own and a loopback address. */
class HostsTest extends CommandTest {
    @Test
    void aHostThatIsGivenItsDnsNameAppliesThatItself() throws IOException {
        Path d = dir.resolve("d");
        String shape = """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: %s, hosts: {
                  app: {address: ADDRESS, tiers: [gateway, pricing, ledger]}, db: {address: 127.0.0.3, tiers: [store]}}}
                """.formatted(freeBasePort());
        Path before = Files.writeString(dir.resolve("before.yaml"), shape.replace("ADDRESS", "127.0.0.1"));
        Path after = Files.writeString(dir.resolve("after.yaml"), shape.replace("ADDRESS", "localhost"));
        try (TestCluster cluster = TestCluster.up(d, before.toString())) {
            assertRefused("run 'down' there", "apply", "--dir", d, "--topology", after);
            tallowpay("down", "--dir", d).ok();
            tallowpay("up", "--dir", d, "--topology", after).ok();

            cluster.control().reload();
            assertThat(cluster.control().slot("gateway-0").host().address()).isEqualTo("localhost");
            assertThat(cluster.control().layout().contact().addresses()).isEmpty();
            assertThat(cluster.control().status()).allMatch(node -> node.state() == NodeStatus.State.READY);
        }
    }

    @Test
    void aHostTakesOverFromAnotherUnderLoad() throws IOException {
        Path c = dir.resolve("c");
        Path d = dir.resolve("d");
        initThreeHosts(2);
        copy(c, d);
        upOnHosts("a", "b", "c");
        Path next = Files.writeString(
                dir.resolve("next.yaml"),
                Files.readString(dir.resolve("t.yaml"))
                        .replace("c: 127.0.0.4", "d: 127.0.0.5")
                        .replace("pricing: 2", "pricing: 3"));
        Path mistyped = Files.writeString(
                dir.resolve("mistyped.yaml"),
                Files.readString(next).replace("tls: true", "gateway_certificate: {chain: none.pem, key: none.key}"));
        assertRefused("cannot read", "apply", "--dir", dir.resolve("a"), "--topology", mistyped);
        assertThat(Cluster.open(dir.resolve("a")).view().getSpecVersion()).isOne();
        List<ProcessHandle> leaving = List.of(process(Cluster.open(c), "store-2"), process(Cluster.open(c), "store-5"));
        try (TestCluster cluster = TestCluster.up(Cluster.open(dir.resolve("a")))) {
            Shoppers shoppers = new Shoppers(cluster);
            try (shoppers) {
                shoppers.awaitMore(200);
                killOnceItSays("on d is starting", "apply", "--dir", d, "--topology", next, "--host", "d");
                together(
                        List.of("apply", "--dir", d, "--topology", next),
                        List.of("apply", "--dir", dir.resolve("a"), "--topology", next));
                // Hosts b and c ran no command, and have only heard of the change.
                leaving.forEach(node -> assertThat(node.onExit()).succeedsWithin(Duration.ofMinutes(1)));
                assertThat(Cluster.open(d).localSlots())
                        .extracting(Slot::name)
                        .containsExactly("pricing-2", "store-2", "store-5");

                tallowpay("down", "--dir", dir.resolve("b")).ok();
                shoppers.awaitMore(100);
                upOnHosts("b");
            }
            Eventually.until(
                    "every charge to arrive once",
                    () -> Shoppers.merchantsHave(cluster)
                            == shoppers.acknowledged().size());
            assertThat(dir.resolve("b/topology.yaml")).content().contains("127.0.0.5");
            tallowpay("books", "--dir", d).ok();
        }
    }

    @Test
    void afterAColdStartWithoutAMachineStatusNamesTheCommandThatBringsServiceBack() throws IOException {
        Path a = dir.resolve("a");
        Path d = dir.resolve("d");
        initThreeHosts(2);
        copy(a, d);
        upOnHosts("a", "b", "c");
        List<Order> acknowledged;
        try (TestCluster cluster = TestCluster.up(Cluster.open(a));
                Shoppers shoppers = new Shoppers(cluster)) {
            shoppers.awaitMore(200);
            acknowledged = shoppers.acknowledged();
        }
        killAll();
        Advice advice = new Advice(Cluster.open(a));
        assertThat(advice.someAreStarting()).as("a slow 'up' keeps its advice").isTrue();
        for (String host : List.of("a", "b")) {
            Cluster cluster = Cluster.open(dir.resolve(host));
            new Startup(cluster).start(cluster.localSlots());
        }
        Eventually.until("only the absent host to be silent", () -> !advice.someAreStarting());

        String command = "replace --dir " + a + " store-2 store-5";
        Eventually.until(
                "status to name the command",
                () -> tallowpay("status", "--dir", a).ok().endsWith(command));
        assertRefused("nothing has been changed", "replace", "--dir", a, "store-2", "store-1");
        assertThat(Cluster.open(a).view().getNodesList()).noneMatch(node -> node.getStage() == Node.Stage.LOST);
        assertThat(tallowpay((Object[]) command.split(" ", -1)).ok())
                .contains("goes on without control-2", "serves without store-5");

        try (TestCluster cluster = TestCluster.up(Cluster.open(a))) {
            assertThat(acknowledged).allMatch(order -> order.settle(cluster).replayed());
            assertRefused("add it to topology.yaml", "replace", "--dir", d, "store-2", "--host", "d");
            Files.writeString(
                    d.resolve("topology.yaml"),
                    Files.readString(dir.resolve("t.yaml")).replace("c: 127.0.0.4", "d: 127.0.0.5"));
            assertThat(tallowpay("replace", "--dir", d, "store-2", "--host", "d")
                            .ok())
                    .contains("store-2 has been rebuilt on d");
            // The machine turns up again, with its old map and its old data.
            upOnHosts("c");
            assertThat(Cluster.open(dir.resolve("c")).localSlots())
                    .extracting(Slot::name)
                    .doesNotContain("store-2");
            tallowpay("apply", "--dir", a).ok();
            assertThat(Cluster.open(a).view().getSpec().hasAddsHostsTo()).isFalse();
            tallowpay("down", "--dir", dir.resolve("b")).ok();
            assertThat(acknowledged).allMatch(order -> order.settle(cluster).replayed());
        }
    }
}
