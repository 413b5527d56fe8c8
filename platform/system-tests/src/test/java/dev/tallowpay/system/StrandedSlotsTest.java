package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.change.Reshaping;
import dev.tallowpay.cluster.cut.ArchiveCut;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The target of a growth goes back to before it got any slot. */
class StrandedSlotsTest extends CommandTest {
    private static final List<String> SHOPPERS =
            IntStream.range(0, 24).mapToObj(n -> "shopper:s" + n).toList();
    private static final List<String> MERCHANTS =
            IntStream.range(0, 8).mapToObj(n -> "m" + n).toList();

    @Test
    void acceptingTheLossBringsItsSlotsBackAsTheyLeftTheirLastHolders() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "tiny")) {
            Cluster control = cluster.control();
            setPrices(cluster);
            checkOut(cluster, "first", false);
            new Reshaping(control, withGroups(2), _ -> {}).run();
            Placement between = Placement.of(Cluster.open(control.dir()).slotTable());
            checkOut(cluster, "second", false);
            MERCHANTS.forEach(id ->
                    cluster.write("merchant:" + id, "PUT /v1/products/vase", "vase", "{\"price\": 1, \"stock\": 2}"));

            List<Slot> target = growAfterCopying(control, 3, 2);
            Placement after = Placement.of(Cluster.open(control.dir()).slotTable());
            assertThat(SHOPPERS.stream()
                            .filter(shopper -> after.shardOf(shopper) == 2)
                            .map(between::shardOf))
                    .contains(0, 1);
            assertThat(MERCHANTS).anyMatch(id -> after.shardOf("merchant:" + id) == 2);
            String seller = MERCHANTS.stream()
                    .filter(id -> after.shardOf("merchant:" + id) == 2)
                    .findFirst()
                    .orElseThrow();
            String buyer = SHOPPERS.stream()
                    .filter(shopper -> after.shardOf(shopper) != 2)
                    .findFirst()
                    .orElseThrow();
            long earned = cluster.balance("merchant:" + seller);
            assertThat(buy(cluster, buyer, "survives", seller, "vase").status()).isEqualTo(201);
            Eventually.until("the sale to settle", () -> cluster.balance("merchant:" + seller) > earned);

            putBack(control, target);
            assertThatThrownBy(new Startup(control)::up).hasMessageContaining("Store group 2 has lost history");
            assertThatThrownBy(new Reshaping(control, withGroups(4), _ -> {})::run)
                    .hasMessageContaining("so no slots can move");
            tallowpay("accept-loss", "--dir", control.dir(), 2).ok();

            checkOut(cluster, "first", true);
            checkOut(cluster, "second", true);
            checkOut(cluster, "third", false);
            assertThat(buy(cluster, buyer, "last", seller, "vase").status()).isEqualTo(201);
            assertThat(buy(cluster, buyer, "too-many", seller, "vase").status()).isEqualTo(409);
            assertThat(tallowpay("books", "--dir", control.dir()).ok()).contains("The books balance.");
            new Startup(control).up();
        }
    }

    @Test
    void aSourceThatWentBackWithItMakesItsMoveAgain() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "tiny")) {
            Cluster control = cluster.control();
            setPrices(cluster);
            checkOut(cluster, "first", false);

            putBack(control, growAfterCopying(control, 2, 0));
            assertThatThrownBy(new Startup(control)::up).hasMessageContaining("Store group 1 has lost history");
            // The control group's mark shows that the source has lost its move.
            assertThat(tallowpay("accept-loss", "--dir", control.dir(), 1).err())
                    .contains("store group 0 has lost history");
            Shell.Result accepted = tallowpay("accept-loss", "--dir", control.dir(), 0);
            // It waits ten seconds for a move, and asks to be repeated after a longer one.
            for (int again = 0; again < 3 && accepted.err().contains("or ended a move"); again++) {
                accepted = tallowpay("accept-loss", "--dir", control.dir(), 0);
            }
            accepted.ok();

            checkOut(cluster, "first", true);
            checkOut(cluster, "second", false);
            assertThat(tallowpay("books", "--dir", control.dir()).ok()).contains("The books balance.");
        }
    }

    @Test
    void slotsThatOnlyTheArchiveHasWaitForItAndComeBack() throws IOException {
        Path archive = Files.createDirectory(dir.resolve("share"));
        mount(archive);
        try (TestCluster cluster =
                TestCluster.up(dir.resolve("d"), withArchive(2).toString())) {
            Cluster control = cluster.control();
            goBackToBeforeAShrinking(cluster, archive);
            List<Path> pieces;
            try (Stream<Path> files = Files.walk(archive)) {
                pieces = files.filter(file -> file.toString().matches(".*/pieces/[-0-9a-f]+"))
                        .toList();
            }
            invert(pieces);
            assertThatThrownBy(new Startup(control)::up).hasMessageContaining("Store group 0 has lost history");

            assertThat(tallowpay("accept-loss", "--dir", control.dir(), 0).err())
                    .contains("lost slots stay closed", "does not match its checksum");
            invert(pieces);
            mount(Files.createDirectory(dir.resolve("bare")));
            assertThat(tallowpay("accept-loss", "--dir", control.dir(), 0).err())
                    .contains("lost slots stay closed", "not mounted");
            mount(archive);
            assertThat(tallowpay("accept-loss", "--dir", control.dir(), 0).ok())
                    .contains("back from the archive", "none is given up")
                    .doesNotContain("empty");

            assertThat(SHOPPERS.stream().filter(shopper -> new Placement(2).shardOf(shopper) == 1))
                    .isNotEmpty()
                    .allSatisfy(shopper -> {
                        assertThat(cluster.balance(shopper)).isEqualTo(98);
                        String merchant = MERCHANTS.get(SHOPPERS.indexOf(shopper) % MERCHANTS.size());
                        assertThat(List.of("first", "second"))
                                .allMatch(key -> buy(cluster, shopper, key, merchant, "tea")
                                        .replayed());
                    });
            checkOut(cluster, "first", true);
            checkOut(cluster, "second", true);
            checkOut(cluster, "third", false);
            assertThat(tallowpay("books", "--dir", control.dir()).ok()).contains("The books balance.");
        }
    }

    @Test
    void slotsComeFromARemovedGroupsLogIfTheirTargetHasNone() throws IOException {
        Path archive = Files.createDirectory(dir.resolve("archive"));
        try (TestCluster cluster =
                TestCluster.up(dir.resolve("d"), withArchive(2).toString())) {
            Cluster control = cluster.control();
            List<Path> left = control.slots(Tier.STORE).subList(3, 6).stream()
                    .map(control::dataDir)
                    .toList();
            goBackToBeforeAShrinking(cluster, archive);
            Folders.delete(archive.resolve(
                    HexFormat.of().toHexDigits(control.view().getIdentity().getCluster()) + "/0/bases"));
            for (Path folder : left) {
                Files.move(folder, dir.resolve("elsewhere-" + folder.getFileName()));
            }
            assertThatThrownBy(new Startup(control)::up).hasMessageContaining("Store group 0 has lost history");

            assertThat(tallowpay("accept-loss", "--dir", control.dir(), 0).ok())
                    .contains("on store group 0, come from the archive")
                    .doesNotContain("empty");

            checkOut(cluster, "first", true);
            checkOut(cluster, "third", false);
            assertThat(tallowpay("books", "--dir", control.dir()).ok()).contains("The books balance.");
        }
    }

    /** Leaves group 0 stopped, with the first checkouts and without the second. */
    private void goBackToBeforeAShrinking(TestCluster cluster, Path archive) throws IOException {
        Cluster control = cluster.control();
        List<Slot> staying = control.slots(Tier.STORE).subList(0, 3);
        setPrices(cluster);
        checkOut(cluster, "first", false);
        copy(control, staying);
        tallowpay("apply", "--dir", control.dir(), "--topology", withArchive(1)).ok();
        control.reload();
        checkOut(cluster, "second", false);
        Instant paid = Instant.now();
        Eventually.until("the archive to have it all", () -> hasCutAfter(archive, paid));
        putBack(control, staying);
    }

    @Test
    void slotsOfARemovedGroupWaitForOneOfItsFoldersAndComeBack() throws IOException {
        try (TestCluster cluster = TestCluster.up(Setup.init(dir.resolve("d"), withGroups(2)))) {
            Cluster control = cluster.control();
            List<Slot> staying = control.slots(Tier.STORE).subList(0, 3);
            List<Slot> removed = control.slots(Tier.STORE).subList(3, 6);
            setPrices(cluster);
            checkOut(cluster, "first", false);
            copy(control, staying);
            List<ProcessHandle> ending = removed.stream()
                    .map(slot ->
                            ProcessHandle.of(control.pid(slot).orElseThrow()).orElseThrow())
                    .toList();
            new Reshaping(control, withGroups(1), _ -> {}).run();
            control.reload();
            Eventually.until(
                    "the removed nodes to end",
                    () -> ending.stream().allMatch(node -> node.info().command().isEmpty()));
            putBack(control, staying);
            for (int n = 0; n < removed.size(); n++) {
                Files.move(control.dataDir(removed.get(n)), dir.resolve("elsewhere" + n));
            }
            assertThatThrownBy(new Startup(control)::up).hasMessageContaining("Store group 0 has lost history");

            assertThat(tallowpay("accept-loss", "--dir", control.dir(), 0).err())
                    .contains("2048 lost slots stay closed");
            for (int n = 0; n < removed.size(); n++) {
                Files.move(dir.resolve("elsewhere" + n), control.dir().resolve("fetched" + n));
            }
            assertThat(tallowpay("accept-loss", "--dir", control.dir(), 0).ok()).contains("as they left store group 1");

            checkOut(cluster, "first", true);
            assertThat(tallowpay("books", "--dir", control.dir()).ok()).contains("The books balance.");
        }
    }

    @Test
    void lostWritesInSlotsThatNeverMovedComeBackFromTheArchive() throws IOException {
        Path archive = Files.createDirectory(dir.resolve("archive"));
        try (TestCluster cluster =
                TestCluster.up(dir.resolve("d"), withArchive(1).toString())) {
            Cluster control = cluster.control();
            String shopper = SHOPPERS.getFirst();
            setPrices(cluster);
            copy(control, control.slots(Tier.STORE));
            checkOut(cluster, "first", false);
            Instant paid = Instant.now();
            Eventually.until("the archive to have it all", () -> hasCutAfter(archive, paid));
            putBack(control, control.slots(Tier.STORE));
            assertThatThrownBy(new Startup(control)::up).hasMessageContaining("Store group 0 has lost history");

            interruptACatchUp(control);
            assertThat(tallowpay("accept-loss", "--dir", control.dir(), 0).ok())
                    .contains("back from the archive", "none is given up");

            assertThat(cluster.balance(shopper)).isEqualTo(99);
            checkOut(cluster, "first", true);
            checkOut(cluster, "second", false);
            assertThat(tallowpay("books", "--dir", control.dir()).ok()).contains("The books balance.");
            new Startup(control).up();
        }
    }

    @Test
    void writesThatOneReplicaStillHasAreNotGivenUp() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), "tiny")) {
            Cluster control = cluster.control();
            List<Slot> stores = control.slots(Tier.STORE);
            List<Slot> last = stores.subList(2, 3);
            Path data = control.dataDir(last.getFirst());
            setPrices(cluster);
            copy(control, stores);
            checkOut(cluster, "first", false);
            control.stop(stores);
            Folders.copy(data, dir.resolve("newest"));
            putBack(control, stores);
            assertThatThrownBy(new Startup(control)::up).hasMessageContaining("Store group 0 has lost history");
            control.stop(last);
            Folders.delete(data);
            Files.move(dir.resolve("newest"), data);
            new Startup(control).start(last);
            awaitRole(control, last, "refused");
            awaitRole(control, stores, "leader");

            assertThat(tallowpay("accept-loss", "--dir", control.dir(), 0).err())
                    .contains("may hold the lost writes");
            assertThat(tallowpay("accept-loss", "--dir", control.dir(), 0, "--give-up")
                            .ok())
                    .contains("Giving up whatever");
        }
    }

    private static void awaitRole(Cluster control, List<Slot> stores, String role) {
        Eventually.until(
                "the role " + role,
                () -> control.status(stores).stream()
                        .anyMatch(node -> node.facts().path("role").asText().equals(role)));
    }

    /** One replica has halted for it, and has then crashed. */
    private static void interruptACatchUp(Cluster control) throws IOException {
        List<Slot> first = control.slots(Tier.STORE).subList(0, 1);
        try (ConsoleClient console = new Consoles(control).connect(first.getFirst(), Duration.ofMinutes(1))) {
            byte[] finding;
            do {
                finding = console.ask("catch-up", "prepare");
            } while (finding.length == 0);
            console.ask("catch-up", "halt");
        }
        control.kill(first);
        new Startup(control).start(first);
        awaitRole(control, first, "halted");
    }

    /** In one step, so that no upload can make a folder in the archive's place. */
    private void mount(Path folder) throws IOException {
        Files.move(
                Files.createSymbolicLink(dir.resolve("link"), folder),
                dir.resolve("archive"),
                StandardCopyOption.ATOMIC_MOVE);
    }

    private static boolean hasCutAfter(Path archive, Instant time) {
        try (ArchiveCut cut = ArchiveCut.open(ArchiveLocation.of(archive), Optional.empty(), Optional.empty(), false)) {
            return cut.time().isAfter(time);
        } catch (IOException | InputException noneYet) {
            return false;
        }
    }

    private static void invert(List<Path> files) throws IOException {
        for (Path file : files) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[0] = (byte) ~bytes[0];
            Files.write(file, bytes);
        }
    }

    private Path withArchive(int groups) throws IOException {
        return Files.writeString(
                dir.resolve(groups + ".yaml"),
                "{gateway: 1, pricing: 1, ledger: 1, store: %s, opening_credit: 100, archive: '%s'}"
                        .formatted(3 * groups, dir.resolve("archive")));
    }

    /** Copies the replicas of that group and all later ones just before the first move, and returns them. */
    private List<Slot> growAfterCopying(Cluster control, int groups, int firstCopied) throws IOException {
        Reshaping interrupted = new Reshaping(control, withGroups(groups), said -> {
            if (said.contains("is founding")) {
                control.kill(control.layout().members());
                throw new CancellationException();
            }
        });
        assertThatThrownBy(interrupted::run).isInstanceOf(CancellationException.class);
        List<Slot> copied = control.slots(Tier.STORE).subList(3 * firstCopied, 3 * groups);
        new Startup(control).start(copied);
        Eventually.until(
                "the new group to begin",
                () -> control.status(copied).stream()
                        .allMatch(node -> node.facts().path("applied").asLong() > 0));
        copy(control, copied);
        new Reshaping(control, withGroups(groups), _ -> {}).run();
        return copied;
    }

    private void copy(Cluster control, List<Slot> stores) throws IOException {
        control.stop(stores);
        for (Slot store : stores) {
            Folders.copy(control.dataDir(store), dir.resolve(store.name()));
        }
        new Startup(control).up();
    }

    private void putBack(Cluster control, List<Slot> stores) throws IOException {
        control.stop(stores);
        for (Slot store : stores) {
            Folders.delete(control.dataDir(store));
            Folders.copy(dir.resolve(store.name()), control.dataDir(store));
        }
    }

    private static void setPrices(TestCluster cluster) {
        MERCHANTS.forEach(id -> cluster.write("merchant:" + id, "PUT /v1/products/tea", "price", "{\"price\": 1}"));
    }

    private static void checkOut(TestCluster cluster, String key, boolean replayed) {
        for (int n = 0; n < SHOPPERS.size(); n++) {
            TestCluster.Answer answer = buy(cluster, SHOPPERS.get(n), key, MERCHANTS.get(n % MERCHANTS.size()), "tea");
            assertThat(answer.status()).as("%s", answer).isEqualTo(201);
            if (replayed) {
                assertThat(answer.replayed())
                        .as("%s of %s", key, SHOPPERS.get(n))
                        .isTrue();
            }
        }
    }

    private static TestCluster.Answer buy(
            TestCluster cluster, String shopper, String key, String merchant, String sku) {
        String order = "{\"merchant\": \"%s\", \"items\": [{\"sku\": \"%s\", \"quantity\": 1}], \"expected_total\": 1}"
                .formatted(merchant, sku);
        return cluster.write(shopper, "POST /v1/checkouts", key, order);
    }

    private static Topology withGroups(int groups) {
        Topology tiny = Topology.load("tiny");
        return tiny.withTier(Tier.STORE, tiny.tier(Tier.STORE).withNodes(3 * groups, 0));
    }
}
