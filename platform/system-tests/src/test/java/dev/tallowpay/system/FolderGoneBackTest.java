package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.cut.ArchiveCut;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import dev.tallowpay.node.config.SharedSettings;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster's whole folder goes back to an old copy, the control group's data included. */
class FolderGoneBackTest extends CommandTest {
    private static final List<String> SHOPPERS =
            IntStream.range(0, 8).mapToObj(n -> "shopper:s" + n).toList();
    private static final String ODD_KEY = "=1+1,\\x'";
    private static final String ODD_REFERENCE = "\"}\u2028é";

    private Path folder;
    private Path archive;
    private int basePort;

    @BeforeEach
    void makeArchive() throws IOException {
        folder = dir.resolve("d");
        archive = Files.createDirectory(dir.resolve("archive"));
        basePort = freeBasePort();
    }

    @Test
    void theWritesOfAHistoryThatCannotBeMergedAreListedBeforeTheyAreGivenUp() throws IOException {
        String shopper = SHOPPERS.getFirst();
        try (TestCluster cluster = upWithACopy()) {
            TestCluster.Answer lost = buy(cluster, shopper, ODD_KEY, 3);
            buy(cluster, shopper, "twice", 4);
            Marketplace market = new Marketplace(cluster, "operator:o");
            String byCard = market.buy(shopper, "merchant:m", "tea", "card");
            market.fund("funding", byCard);
            cluster.write("operator:o", "POST /v1/revocations", "end", "{\"subject\": \"shopper:thief\"}");
            goBack();
            archive = Files.move(archive, dir.resolve("away"));
            new Startup(cluster.control()).start(cluster.control().localDaemons());
            Eventually.until(
                    "the wait for the archive to be ended",
                    () -> tallowpay("accept-loss", "--dir", folder, 0).exitCode() == 0);
            buy(cluster, shopper, "twice", 5);
            archive = Files.move(archive, dir.resolve("archive"));
            Eventually.until(
                    "the loss to show",
                    () -> cluster.control().status(cluster.control().slots(Tier.STORE)).stream()
                            .anyMatch(node -> node.leader() && node.facts().has("history_lost")));

            Shell.Result refused = tallowpay("accept-loss", "--dir", folder, 0);
            assertThat(refused.err()).contains("only one of the two can go on");
            List<JsonNode> writes = listedBy(refused.out());
            assertThat(writes).hasSize(6);
            assertThat(fields(writes.getLast(), "kind", "subject", "outcome"))
                    .containsExactly("revoke", "shopper:thief", "applied");
            assertThat(fields(writes.get(2), "order_id", "amount", "operator", "fee", "funding"))
                    .containsExactly(byCard, "11", "o", "10", "card");
            assertThat(writes.subList(3, 5))
                    .map(write -> fields(write, "key", "kind", "owner", "to", "amount", "outcome", "order_id"))
                    .containsExactly(
                            List.of("funding", "refer", "operator:o", "merchant:m", "11", "referred", ""),
                            List.of("funding", "fund", "operator:o", "merchant:m", "11", "applied", byCard));
            assertThat(writes.subList(0, 2))
                    .map(write -> fields(write, "key", "kind", "owner", "from", "to", "amount", "outcome", "kept"))
                    .containsExactly(
                            List.of(ODD_KEY, "checkout", shopper, shopper, "merchant:m", "3", "applied", "open"),
                            List.of("twice", "checkout", shopper, shopper, "merchant:m", "4", "applied", "applied"));
            assertThat(fields(writes.getFirst(), "reference", "order_id"))
                    .containsExactly(ODD_REFERENCE, lost.body().path("order_id").asText());
            assertThat(Instant.parse(writes.getFirst().path("time").asText())).isBefore(Instant.now());

            assertThat(listedBy(tallowpay("accept-loss", "--dir", folder, 0, "--give-up")
                            .ok()))
                    .isEqualTo(writes);
            assertThat(cluster.balance(shopper)).isEqualTo(100 - 1 - 5);
        }
    }

    @Test
    void aGrowthThatIsGivenUpHasItsWritesListedAndCanBeMadeAgain() throws IOException {
        try (TestCluster cluster = upWithACopy()) {
            tallowpay("apply", "--dir", folder, "--topology", topology(2)).ok();
            Placement grown = Placement.of(Cluster.open(folder).slotTable());
            assertThat(SHOPPERS).map(grown::shardOf).contains(0, 1);
            SHOPPERS.forEach(shopper -> buy(cluster, shopper, "lost", 2));
            goBack();
            assertThat(tallowpay("up", "--dir", folder).err()).contains("Store group 0 has lost history");

            assertThat(listedBy(tallowpay("accept-loss", "--dir", folder, 0, "--give-up")
                            .ok()))
                    .filteredOn(line -> line.has("key"))
                    .map(write -> fields(write, "owner", "key", "amount", "outcome", "kept"))
                    .containsExactlyInAnyOrderElementsOf(SHOPPERS.stream()
                            .map(shopper -> List.of(shopper, "lost", "2", "applied", "open"))
                            .toList());

            tallowpay("apply", "--dir", folder, "--topology", topology(2)).ok();
            assertThat(Cluster.open(folder).layout().groups()).containsExactly(0, 2);
            assertThat(SHOPPERS)
                    .allMatch(shopper -> buy(cluster, shopper, "first", 1).replayed());
        }
    }

    @Test
    void aGrowthWhileTheArchiveIsDownDoesNotReuseTheNumberOfAGroupThatWasGivenUp() throws Exception {
        try (TestCluster cluster = upWithACopy()) {
            tallowpay("apply", "--dir", folder, "--topology", topology(2)).ok();
            SHOPPERS.forEach(shopper -> buy(cluster, shopper, "lost", 2));
            goBack();
            assertThat(tallowpay("up", "--dir", folder).err()).contains("Store group 0 has lost history");
            tallowpay("accept-loss", "--dir", folder, 0, "--give-up").ok();

            Path two = topology(2);
            Path away = Files.move(archive, dir.resolve("away"));
            var growth = CompletableFuture.supplyAsync(() -> tallowpay("apply", "--dir", folder, "--topology", two));
            Eventually.until("the new group to get slots, or to keep missing the archive", () -> {
                Cluster now = Cluster.open(folder);
                return growth.isDone()
                        || now.slots(Tier.STORE).stream()
                                .anyMatch(store -> store.group() > 0 && missedMarks(now.logFile(store)) > 2);
            });
            Files.move(away, archive);

            growth.get().ok();
            assertThat(Cluster.open(folder).layout().groups()).containsExactly(0, 2);
            assertThat(SHOPPERS)
                    .allMatch(shopper -> buy(cluster, shopper, "first", 1).replayed());
        }
    }

    private static long missedMarks(Path log) {
        try (Stream<String> lines = Files.lines(log)) {
            return lines.filter(line -> line.contains("mark from the archive")).count();
        } catch (IOException notStartedYet) {
            return 0;
        }
    }

    @Test
    void anEditThatMovesTheArchiveAndAddsAGroupNamesTheLossAndEndsOnceThatIsMended() throws IOException {
        try (TestCluster cluster = upWithACopy()) {
            SHOPPERS.forEach(shopper -> buy(cluster, shopper, "lost", 2));
            goBack();
            archive = Files.move(archive, dir.resolve("moved"));

            Shell.Result up = tallowpay("up", "--dir", folder, "--topology", topology(2));
            assertThat(up.err()).contains("Store group 0 has lost history");
            assertThat(up.exitCode()).isEqualTo(1);
            assertThat(Cluster.open(folder).view().getNextGroup()).isEqualTo(1);

            assertThat(tallowpay("accept-loss", "--dir", folder, 0).ok()).contains("none is given up");
            tallowpay("apply", "--dir", folder, "--topology", topology(2)).ok();
            assertThat(SHOPPERS)
                    .allMatch(shopper -> buy(cluster, shopper, "lost", 2).replayed());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGroupThatOnlyTheReplicasDisksKnowOfServesAgain(boolean theyKeptAView) throws IOException {
        try (TestCluster cluster = upWithACopy()) {
            tallowpay("apply", "--dir", folder, "--topology", topology(2)).ok();
            SHOPPERS.forEach(shopper -> buy(cluster, shopper, "later", 2));
            tallowpay("down", "--dir", folder).ok();
            for (int n = 0; n < 6; n++) {
                Path volume = keepVolume(n);
                if (!theyKeptAView) {
                    Folders.delete(volume.resolve("view"));
                }
            }
            putTheCopyBack();

            Shell.Result up = tallowpay("up", "--dir", folder);
            if (theyKeptAView) {
                up.ok();
            } else {
                assertThat(List.of(
                                up.err(), tallowpay("status", "--dir", folder).out()))
                        .allSatisfy(said -> assertThat(said).contains("with 2 store groups", "tallowpay apply"));
                tallowpay("apply", "--dir", folder, "--topology", topology(2)).ok();
            }
            assertThat(SHOPPERS)
                    .allMatch(shopper -> buy(cluster, shopper, "later", 2).replayed());
            Instant served = Instant.now();
            Eventually.until("a cut of both groups", () -> hasCutAfter(served));
            assertThat(tallowpay("books", "--dir", folder).ok()).contains("The books balance.");
        }
    }

    /** The archive alone knows of the later settings if the volumes go back too. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatALaterApplyShutOutStaysShutOut(boolean volumesStay) throws IOException {
        try (TestCluster cluster = upWithACopy()) {
            tallowpay("apply", "--dir", folder, "--topology", topology(1, "offers: required"))
                    .ok();
            Instant applied = Instant.now();
            Eventually.until("the archive to have the setting", () -> hasCutAfter(applied));
            tallowpay("down", "--dir", folder).ok();
            for (int n = 0; volumesStay && n < 3; n++) {
                keepVolume(n);
            }
            putTheCopyBack();

            Shell.Result up = tallowpay("up", "--dir", folder);

            up.ok();
            assertThat(up.err()).contains(volumesStay ? "its replicas' data" : "the last 'apply'");
            assertThat(SharedSettings.of(Cluster.open(folder).view()).access().requiresOffers())
                    .isTrue();
            String basket = """
                    {"merchant": "m", "items": [{"sku": "tea", "quantity": 1}], "expected_total": 1}""";
            assertThat(cluster.write(SHOPPERS.getFirst(), "POST /v1/checkouts", "bare", basket)
                            .status())
                    .isEqualTo(403);
        }
    }

    /** Puts a replica's newest data into the copy. */
    private Path keepVolume(int n) throws IOException {
        Path volume = dir.resolve("copies/store-" + n);
        Folders.delete(volume);
        return Files.move(folder.resolve("store-" + n), volume);
    }

    /** Every shopper has paid 1 by the time of the copy. */
    private TestCluster upWithACopy() throws IOException {
        TestCluster cluster = TestCluster.up(folder, topology(1).toString());
        cluster.write("merchant:m", "PUT /v1/products/tea", "price", "{\"price\": 1}");
        SHOPPERS.forEach(shopper -> buy(cluster, shopper, "first", 1));
        tallowpay("down", "--dir", folder).ok();
        copy(folder, dir.resolve("copies"));
        new Startup(cluster.control()).up();
        return cluster;
    }

    /** Leaves the cluster stopped, and all that it did in the archive. */
    private void goBack() throws IOException {
        Instant now = Instant.now();
        Eventually.until("the archive to have it all", () -> hasCutAfter(now));
        tallowpay("down", "--dir", folder).ok();
        putTheCopyBack();
    }

    private void putTheCopyBack() throws IOException {
        Folders.delete(folder);
        Files.move(dir.resolve("copies"), folder);
    }

    private boolean hasCutAfter(Instant time) {
        try (ArchiveCut cut = ArchiveCut.open(ArchiveLocation.of(archive), Optional.empty(), Optional.empty(), false)) {
            return cut.time().isAfter(time);
        } catch (IOException | InputException noneYet) {
            return false;
        }
    }

    private List<JsonNode> listedBy(String output) throws IOException {
        Path file = Folders.list(folder.resolve("abandoned")).stream()
                .filter(list -> output.contains(list.toString()))
                .findFirst()
                .orElseThrow(() -> new AssertionError("no list is named in: " + output));
        assertThat(Files.readString(file)).matches("[ -~\n]*");
        assertThat(mode(file)).isEqualTo("rw-------");
        return new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(file.toFile())
                .readAll();
    }

    private static List<String> fields(JsonNode line, String... names) {
        return List.of(names).stream().map(name -> line.path(name).asText()).toList();
    }

    private static TestCluster.Answer buy(TestCluster cluster, String shopper, String key, int units) {
        var order = new ObjectMapper().createObjectNode();
        order.put("merchant", "m").put("expected_total", units).put("reference", ODD_REFERENCE);
        order.putArray("items").addObject().put("sku", "tea").put("quantity", units);
        TestCluster.Answer answer = cluster.write(shopper, "POST /v1/checkouts", key, order.toString());
        assertThat(answer.status()).as("%s", answer).isEqualTo(201);
        return answer;
    }

    private Path topology(int groups) throws IOException {
        return topology(groups, "offers: optional");
    }

    private Path topology(int groups, String setting) throws IOException {
        return Files.writeString(
                dir.resolve(groups + ".yaml"),
                "{gateway: 1, pricing: 1, ledger: 1, store: %s, opening_credit: 100, base_port: %s, archive: '%s', %s}"
                        .formatted(3 * groups, basePort, archive, setting));
    }
}
