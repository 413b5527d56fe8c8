package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.change.Reshaping;
import dev.tallowpay.cluster.cut.Books;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.system.Shoppers.Order;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowthTest extends CommandTest {
    private static final String BALANCED = "The books balance.";

    /** The cluster begins with the data of release 0.3.0, whose accounts lie in the table and not in the journal. */
    @Test
    void oneGroupGrowsToThreeThroughKillsAndIsThenBackedUpAndRestored() throws IOException {
        Path d = dir.resolve("d");
        Path grown = Files.writeString(
                dir.resolve("t.yaml"), "{gateway: 1, pricing: 1, ledger: 1, store: 9, opening_credit: 100000000}");

        try (FileSystem sample = FileSystems.newFileSystem(Path.of("src/test/resources/format-1.zip"))) {
            Cluster control = FormatSample.migrated(sample, d);
            List<Order> orders;
            long takings;
            FeedFollower feed = new FeedFollower(2);
            FeedFollower tooFar = new FeedFollower(1);
            try (TestCluster cluster = TestCluster.up(control)) {
                Cluster beforeTheGrowth = Cluster.open(d);
                killOnceItSays("slots to hand over", "apply", "--dir", d, "--topology", grown);
                restart(cluster, cluster.leader(0));
                tallowpay("apply", "--dir", d, "--topology", grown).ok();
                assertThat(tallowpay("status", "--dir", d).ok()).doesNotContain("under way");
                assertThat(Books.of(beforeTheGrowth).balanced()).isTrue();
                assertOldOwnersHaveMoved(Placement.of(Cluster.open(d).slotTable()));
                StoredFormatTest.assertSameAnswers(cluster, sample);

                long before = Shoppers.merchantsHave(cluster);
                try (var _ = feed.follow(cluster)) {
                    orders = growOnceMoreUnderLoad(cluster, grown);
                }
                takings = before + orders.size();
                assertCharged(cluster, orders, takings);
                assertThat(feed.assertHasAllOf(cluster)).isGreaterThan(orders.size());
                tallowpay("backup", "--dir", d, "--out", dir.resolve("backup")).ok();
                new Order(-Shoppers.MERCHANTS).settle(cluster);
                Eventually.until("a sale after the backup", () -> Shoppers.merchantsHave(cluster) == takings + 1);
                tooFar.readToTheEnd(cluster);
                tallowpay("down", "--dir", d).ok();
            }
            tallowpay("restore", "--from", dir.resolve("backup"), "--dir", dir.resolve("new"))
                    .ok();
            try (TestCluster restored = TestCluster.up(Cluster.open(dir.resolve("new")))) {
                assertCharged(restored, orders, takings);
                new Order(-2 * Shoppers.MERCHANTS).settle(restored);
                Eventually.until("a sale after the restore", () -> Shoppers.merchantsHave(restored) == takings + 1);
                feed.assertHasAllOf(restored);
                assertThat(tooFar.status(restored)).isEqualTo(400);
            }
        }
    }

    @Test
    void aGatewayLearnsOfAMoveThatNoCommandSawEnd() throws IOException {
        Topology tiny = Topology.load("tiny");
        Topology grown = tiny.withTier(Tier.STORE, tiny.tier(Tier.STORE).withNodes(6, 0));
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "tiny")) {
            Cluster control = cluster.control();
            Reshaping apply = new Reshaping(control, grown, said -> {
                if (said.startsWith("Waiting")) {
                    throw new CancellationException();
                }
            });
            assertThatThrownBy(apply::run).isInstanceOf(CancellationException.class);

            Eventually.until(
                    "the gateway to know of two shards",
                    () -> control.status(List.of(cluster.gateway(0)))
                                    .getFirst()
                                    .facts()
                                    .path("shards")
                                    .asInt()
                            == 2);
        }
    }

    private static List<Order> growOnceMoreUnderLoad(TestCluster cluster, Path topology) throws IOException {
        Path d = cluster.control().dir();
        Files.writeString(topology, Files.readString(topology).replace("store: 9", "store: 12"));
        Shoppers shoppers = new Shoppers(cluster);
        try (shoppers) {
            shoppers.awaitMore(200);
            killOnceItSays("slots to hand over", "apply", "--dir", d, "--topology", topology);
            cluster.control().reload();
            assertThat(tallowpay("books", "--dir", d).ok()).contains(BALANCED);
            restart(cluster, cluster.leader(3));
            tallowpay("apply", "--dir", d, "--topology", topology).ok();
            shoppers.awaitMore(100);
        }
        Placement placement = Placement.of(Cluster.open(d).slotTable());
        assertThat(IntStream.range(0, 4).map(group -> placement.slotsOf(group).size()))
                .containsOnly(Placement.SLOTS / 4);
        return shoppers.acknowledged();
    }

    private static void assertOldOwnersHaveMoved(Placement placement) {
        assertThat(List.of("shopper:ann", "merchant:m1")).allMatch(owner -> placement.shardOf(owner) > 0);
    }

    private static void assertCharged(TestCluster cluster, List<Order> orders, long takings) {
        Eventually.until("every charge to arrive once", () -> Shoppers.merchantsHave(cluster) == takings);
        assertThat(orders.subList(0, 200))
                .allMatch(order -> order.settle(cluster).replayed());
        assertThat(tallowpay("books", "--dir", cluster.control().dir()).ok()).contains(BALANCED);
    }

    private static void restart(TestCluster cluster, Slot node) {
        cluster.control().kill(List.of(node));
        new Startup(cluster.control()).start(List.of(node));
    }
}
