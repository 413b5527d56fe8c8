package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.change.Reshaping;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.system.Shoppers.Order;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Running clusters that change their stateless nodes and their hosts, while every checkout must be applied. */
class ApplyTest extends CommandTest {
    @Test
    void statelessTiersGrowAndShrinkAndTheClusterThenRestartsAsItIs() throws IOException {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, shape(1, 1, 2, 6).toString())) {
            List<Slot> before = cluster.control().slots();
            List<OptionalLong> pids =
                    before.stream().map(cluster.control()::pid).toList();
            ProcessHandle removed = process(cluster.control(), "ledger-1");
            List<Order> acknowledged;
            try (Shoppers shoppers = new Shoppers(cluster)) {
                refusesWhatItCannotDo(d);
                failsIfItsPlanIsTakenBack(d);
                killOnceItSays("Waiting", "apply", "--dir", d, "--topology", shape(2, 3, 2, 6));
                Eventually.until(
                        "the change to end by itself",
                        () -> Cluster.open(d).slots().size() == 13
                                && !Cluster.open(d).view().getApplying());
                assertThat(tallowpay("apply", "--dir", d).ok()).doesNotContain("Waiting");
                assertThat(before.stream().map(cluster.control()::pid)).isEqualTo(pids);
                assertThat(Cluster.open(d).slots()).containsAll(before);
                Slot added = Cluster.open(d).slot("gateway-1");
                assertThat(d.resolve("cluster.json"))
                        .content()
                        .contains(added.url().toString());
                Order order = shoppers.acknowledged().getFirst();
                Eventually.until(
                        "the new gateway to replay",
                        () -> order.attempt(cluster, added).replayed());

                cluster.control().stop(List.of(cluster.control().slot("pricing-0")));
                shoppers.awaitMore(100);
                tallowpay("apply", "--dir", d, "--topology", shape(2, 2, 1, 6)).ok();
                assertThat(removed.onExit()).succeedsWithin(Duration.ofMinutes(1));
                assertThat(d.resolve("cluster.json")).content().doesNotContain("ledger-1", "pricing-2");
                shoppers.awaitMore(100);
                shoppers.close();
                acknowledged = shoppers.acknowledged();
            }
            List<Slot> after = Cluster.open(d).slots();
            tallowpay("down", "--dir", d).ok();
            assertRefused("run 'up' first", "apply", "--dir", d);
            tallowpay("up", "--dir", d).ok();
            assertThat(Cluster.open(d).slots()).isEqualTo(after);
            Eventually.until(
                    "every charge to arrive once", () -> Shoppers.merchantsHave(cluster) == acknowledged.size());
        }
    }

    private void refusesWhatItCannotDo(Path d) throws IOException {
        ClusterState before = Cluster.open(d).view();
        for (List<String> edit : List.of(
                List.of("opening_credit: 5", "opening_credit 100000000"),
                List.of("opening_credit: 100000000, tls: true", "tls cannot change"),
                List.of("opening_credit: 100000000, base_port: 2000", "base_port cannot change"))) {
            Path file = Files.writeString(
                    dir.resolve("bad.yaml"), "{gateway: 2, pricing: 1, ledger: 1, store: 6, " + edit.getFirst() + "}");
            assertRefused(edit.getLast(), "apply", "--dir", d, "--topology", file);
        }
        assertRefused("no host 'z'", "apply", "--dir", d, "--host", "z");
        assertRefused("holds no data", "replace", "--dir", d, "ledger-0");
        assertRefused("cannot go on without", "replace", "--dir", d, "store-0", "store-1");
        assertThat(Cluster.open(d).view().getSpecVersion()).isEqualTo(before.getSpecVersion());
        assertThat(Cluster.open(d).view().getNodesList()).isEqualTo(before.getNodesList());
    }

    private void failsIfItsPlanIsTakenBack(Path d) throws IOException {
        Topology old = Topology.load(shape(1, 1, 2, 6).toString());
        Reshaping rival = new Reshaping(Cluster.open(d), old, _ -> {});
        Reshaping first =
                new Reshaping(Cluster.open(d), Topology.load(shape(1, 2, 2, 6).toString()), said -> {
                    if (said.startsWith("Waiting")) {
                        rival.run();
                    }
                });

        assertThatThrownBy(first::run).hasMessageContaining("another 'apply' has taken this one's place");
    }

    private Path shape(int gateways, int pricing, int ledgers, int stores) throws IOException {
        return Files.writeString(
                dir.resolve("t.yaml"),
                "{gateway: %s, pricing: %s, ledger: %s, store: %s, opening_credit: 100000000}"
                        .formatted(gateways, pricing, ledgers, stores));
    }
}
