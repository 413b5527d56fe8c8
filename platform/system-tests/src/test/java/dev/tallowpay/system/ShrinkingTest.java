package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.cut.ArchiveCut;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.system.Shoppers.Order;
import dev.tallowpay.system.TestCluster.Answer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShrinkingTest extends CommandTest {
    /** Their slots go to a new group, and come back. */
    private static final String MERCHANT = inSlot("merchant:t", Placement.SLOTS - 1);

    private static final String SHOPPER = inSlot("shopper:t", Placement.SLOTS / 2 - 1);

    @Test
    void twoGroupsGrowToFiveShrinkToTwoAndGrowAgainThroughKills() throws IOException {
        Path d = dir.resolve("d");
        Files.createDirectory(dir.resolve("archive"));
        List<Order> orders;
        FeedFollower feed = new FeedFollower(1);
        try (TestCluster cluster = TestCluster.up(d, shape(2).toString());
                Shoppers shoppers = new Shoppers(cluster, Duration.ofMillis(200));
                var following = feed.follow(cluster)) {
            Cluster control = cluster.control();
            cluster.write(MERCHANT, "PUT /v1/products/hat", "hat", "{\"price\": 10, \"stock\": 5, \"hold_s\": 3600}");
            setPriceOfTea(cluster, 3);
            Answer held = buyAHat(cluster, "first");
            shoppers.awaitMore(30);
            Map<String, JsonNode> firstPages = IntStream.range(0, Shoppers.MERCHANTS)
                    .mapToObj(merchant -> "merchant:m" + merchant)
                    .collect(Collectors.toMap(
                            name -> name,
                            name -> cluster.read(name, "/v1/events").body()));

            begin(5);
            await(control, ClusterState::hasMove);
            restart(control, List.of(cluster.leader(0), control.daemon("control-0")));
            finish(control, 0, 1, 2, 3, 4);
            assertThat(List.of(MERCHANT, SHOPPER))
                    .allMatch(owner -> Placement.of(control.slotTable()).shardOf(owner) > 1);
            setPriceOfTea(cluster, 4);
            Answer heldAway = buyAHat(cluster, "second");
            backUp();

            begin(2);
            await(control, ClusterState::hasMove);
            restart(control, List.of(cluster.leader(2), control.slot("ledger-0")));
            await(
                    control,
                    view -> view.getGroupsList().stream().noneMatch(group -> group.getStage() == Group.Stage.DRAINING));
            restart(control, replicasOf(control, 1));
            finish(control, 0, 1);
            assertThat(control.folder().manifest()).content().doesNotContain("store-6");

            begin(3);
            finish(control, 0, 1, 5);
            restart(control, replicasOf(control, 5));
            shoppers.awaitMore(30);
            shoppers.close();
            orders = shoppers.acknowledged();

            assertCharged(cluster, orders);
            assertThat(orders.stream().gather(Gatherers.mapConcurrent(32, order -> order.settle(cluster))))
                    .allMatch(Answer::replayed);
            firstPages.forEach((merchant, page) -> assertEventsGoOn(cluster, merchant, page));
            assertThat(priceOfTea(cluster)).isEqualTo(4);
            assertThat(buyAHat(cluster, "first").body()).isEqualTo(held.body());
            assertThat(end(cluster, held, "capture", "{\"amount\": 7}")).isEqualTo(201);
            assertThat(end(cluster, heldAway, "void", "")).isEqualTo(201);
            assertThat(cluster.read(MERCHANT, "/v1/products/hat")
                            .body()
                            .required("stock")
                            .asInt())
                    .isEqualTo(4);
            Eventually.until("the rest to come back", () -> cluster.balance(SHOPPER) == 100_000_000 - 7);
            following.close();
            assertThat(feed.assertHasAllOf(cluster)).isEqualTo(orders.size() + 4);
            Instant done = Instant.now();
            backUp();
            Eventually.until("the archive to have it all", () -> lastCut().isAfter(done));
        }

        tallowpay("restore", "--from", dir.resolve("backup"), "--dir", dir.resolve("copy"))
                .ok();
        assertThat(Cluster.open(dir.resolve("copy")).layout().groups()).containsExactly(0, 1, 5);
        Path restored = dir.resolve("restored");
        tallowpay("restore", "--from", dir.resolve("archive"), "--dir", restored)
                .ok();
        try (TestCluster cluster = TestCluster.up(Cluster.open(restored))) {
            tallowpay("apply", "--dir", restored, "--topology", shape(1)).ok();
            cluster.control().reload();
            restart(cluster.control(), replicasOf(cluster.control(), 0));
            assertCharged(cluster, orders);
            assertThat(buyAHat(cluster, "third").status()).isEqualTo(201);
            assertThat(feed.assertHasAllOf(cluster)).isEqualTo(orders.size() + 5);
            assertThat(new FeedFollower(3).assertHasAllOf(cluster)).isEqualTo(orders.size() + 5);
        }
    }

    @Test
    void aGroupLeavesOnlyOnceTheArchiveHasItsLog() throws IOException {
        Path d = dir.resolve("d");
        Path archive = Files.createDirectory(dir.resolve("archive"));
        try (TestCluster cluster = TestCluster.up(d, shape(2).toString())) {
            setPriceOfTea(cluster, 3);
            Path away = Files.move(archive, dir.resolve("away"));
            setPriceOfTea(cluster, 4);

            killOnceItSays("the archive has yet to take", "apply", "--dir", d, "--topology", shape(1));
            assertThat(cluster.write(SHOPPER, "POST /v1/checkouts", "k", basket("tea", ", \"expected_total\": 4"))
                            .status())
                    .isEqualTo(201);
            assertThat(tallowpay("status", "--dir", d).ok()).contains("store group 1 is closing");
            backUp();

            Files.move(away, archive);
            finish(cluster.control(), 0);
        }
    }

    private static String inSlot(String prefix, int slot) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> prefix + number)
                .filter(name -> Placement.slotOf(name) == slot)
                .findFirst()
                .orElseThrow();
    }

    private Path shape(int groups) throws IOException {
        return Files.writeString(
                dir.resolve(groups + ".yaml"),
                "{gateway: 1, pricing: 1, ledger: 1, store: %s, opening_credit: 100000000, archive: {url: '%s', keep_local_mib: 0}}"
                        .formatted(3 * groups, dir.resolve("archive")));
    }

    private void begin(int groups) throws IOException {
        killOnceItSays("Waiting", "apply", "--dir", dir.resolve("d"), "--topology", shape(groups));
    }

    private static void finish(Cluster control, Integer... groups) {
        tallowpay("apply", "--dir", control.dir()).ok();
        control.reload();
        assertThat(control.layout().groups()).containsExactly(groups);
    }

    private Instant lastCut() {
        try (ArchiveCut cut = ArchiveCut.open(
                ArchiveLocation.of(dir.resolve("archive")), Optional.empty(), Optional.empty(), false)) {
            return cut.time();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void backUp() {
        tallowpay("backup", "--dir", dir.resolve("d"), "--out", dir.resolve("backup"))
                .ok();
    }

    private static void await(Cluster control, Predicate<ClusterState> step) {
        Eventually.until("a step of the change", () -> {
            control.reload();
            return step.test(control.view());
        });
    }

    private static List<Slot> replicasOf(Cluster control, int group) {
        return control.slots(Tier.STORE).stream()
                .filter(slot -> slot.group() == group)
                .toList();
    }

    private static void restart(Cluster control, List<? extends Daemon> nodes) {
        control.kill(nodes);
        new Startup(control).start(nodes);
    }

    private static void setPriceOfTea(TestCluster cluster, int price) {
        cluster.write(MERCHANT, "PUT /v1/products/tea", "tea-" + price, "{\"price\": %s}".formatted(price));
        Eventually.until("the new price", () -> priceOfTea(cluster) == price);
    }

    private static int priceOfTea(TestCluster cluster) {
        return cluster.write(SHOPPER, "POST /v1/quotes", "", basket("tea", ""))
                .body()
                .required("total")
                .asInt();
    }

    private static Answer buyAHat(TestCluster cluster, String key) {
        return cluster.write(SHOPPER, "POST /v1/checkouts", key, basket("hat", ", \"expected_total\": 10"));
    }

    private static String basket(String sku, String more) {
        return "{\"merchant\": \"%s\", \"items\": [{\"sku\": \"%s\", \"quantity\": 1}]%s}"
                .formatted(MERCHANT.substring("merchant:".length()), sku, more);
    }

    private static int end(TestCluster cluster, Answer order, String how, String body) {
        String id = order.body().required("order_id").asText();
        return cluster.write(MERCHANT, "POST /v1/orders/%s/%s".formatted(id, how), how, body)
                .status();
    }

    /** Each sale is of 1, so a merchant has as many events as money. */
    private static void assertEventsGoOn(TestCluster cluster, String merchant, JsonNode firstPage) {
        List<String> sales = new ArrayList<>();
        JsonNode page = firstPage;
        do {
            sales.addAll(page.required("events").findValuesAsText("order_id"));
            page = cluster.read(
                            merchant,
                            "/v1/events?after=" + page.required("next").asText())
                    .body();
        } while (!page.required("events").isEmpty());
        assertThat(sales).doesNotHaveDuplicates().hasSize((int) cluster.balance(merchant));

        Instant now = Instant.now();
        Eventually.until("the events to be complete", () -> {
            JsonNode through = cluster.read(merchant, "/v1/events?after=" + sales.size())
                    .body()
                    .path("complete_through");
            return through.isTextual() && Instant.parse(through.asText()).isAfter(now);
        });
    }

    private static void assertCharged(TestCluster cluster, List<Order> orders) {
        Eventually.until("every charge to arrive once", () -> Shoppers.merchantsHave(cluster) == orders.size());
        orders.stream()
                .collect(Collectors.groupingBy(Order::shopper, Collectors.counting()))
                .forEach((shopper, paid) -> assertThat(cluster.balance(shopper)).isEqualTo(100_000_000 - paid));
        assertThat(tallowpay("books", "--dir", cluster.control().dir()).ok()).contains("The books balance.");
    }
}
