package dev.tallowpay.store.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Identity;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.ShipmentReceipt;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two groups whose clocks disagree ship to one archive. Every restore must equal what they held at its time. */
class ShippingTest {
    private static final long HOUR = Duration.ofHours(1).toMillis();

    private final Path dir;
    private final Path root;
    private final ObjectStore archive;
    private final List<LoggedGroup> groups;
    private final Map<Integer, LogShipper> shippers = new HashMap<>();
    private BooleanSupplier fails = () -> false;
    private long nowMs = 500_000 * HOUR;
    private int serial;

    ShippingTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        root = Files.createDirectory(dir.resolve("archive"));
        archive = new FailingStore(ArchiveLocation.of(root).open(), () -> fails.getAsBoolean());
        groups = List.of(
                new LoggedGroup(dir.resolve("0"), 0, () -> nowMs),
                new LoggedGroup(dir.resolve("1"), 1, () -> nowMs - 700));
        groups.forEach(group -> group.view = view(1, 0, 1));
    }

    @AfterEach
    void close() {
        groups.forEach(LoggedGroup::close);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void failuresKillsAndDeposedLeadersLoseNothing(int seed) throws Exception {
        Random random = new Random(seed);
        Map<Integer, LogShipper> deposed = new HashMap<>();
        shipAll();
        long began = nowMs;
        fails = () -> random.nextInt(12) == 0;
        for (int step = 0; step < 150; step++) {
            int group = random.nextInt(2);
            pay(group);
            try {
                switch (random.nextInt(20)) {
                    case 0, 1, 2 -> {
                        Optional.ofNullable(shippers.remove(group)).ifPresent(old -> deposed.put(group, old));
                        groups.get(group).elect();
                    }
                    case 3, 4, 5 -> {
                        if (deposed.containsKey(group)) {
                            deposed.remove(group).ship();
                        }
                    }
                    case 6 -> groups.get(group).dropLog();
                    case 7 -> groups.get(group).seal();
                    default -> ship(group);
                }
            } catch (IOException e) {
                assertThat(e).hasMessage("injected");
            }
        }
        fails = () -> false;
        long paidUntil = nowMs;
        shipAll();

        assertThat(restore(nowMs)).isGreaterThanOrEqualTo(paidUntil);
        for (int i = 0; i < 5; i++) {
            restore(random.nextLong(began, paidUntil));
        }
    }

    @Test
    void aFollowerKnowsItsArchiveForTheLeadersOnlyOnceTheLogGrowsThere() throws Exception {
        shipAll();
        GroupObjects objects = objects(0);
        var seen = new LeadersLog();
        assertThat(seen.hasGrownIn(objects)).isFalse();
        assertThat(seen.hasGrownIn(objects)).isFalse();

        pay(0);
        shipAll();
        assertThat(seen.hasGrownIn(objects)).isTrue();

        seen.forget();
        assertThat(seen.hasGrownIn(objects)).isFalse();
    }

    @Test
    void everyTimeOfAnOutageOfTheArchiveCanBeRestoredAfterIt() throws Exception {
        shipAll();
        fails = () -> true;
        pay(0);
        long during = nowMs;
        assertThatThrownBy(this::shipAll).hasMessage("injected");
        pay(0);
        fails = () -> false;
        shipAll();
        assertThat(restore(during)).isEqualTo(during);
        assertThat(restore(during - 1)).isEqualTo(during - 1);
        assertThat(objects(0).bases()).hasSize(1);
    }

    @Test
    void anEarlierLeadersEntriesAreShippedWithItsViews() throws Exception {
        shipAll();
        pay(0);
        long first = nowMs - 1;
        groups.forEach(group -> group.view = view(2, 0, 1));
        nowMs += 2_000;
        pay(0);
        long second = nowMs - 1;
        for (LoggedGroup group : groups) {
            group.elect();
            group.view = view(3, 0, 1);
        }
        shippers.clear();
        shipAll();

        assertThat(restore(first)).isEqualTo(first);
        assertThat(cut(first).view().getVersion()).isEqualTo(1);
        assertThat(restore(second)).isEqualTo(second);
        assertThat(cut(second).view().getVersion()).isEqualTo(2);
    }

    /** Its leader logged no views, so it may have had others since. */
    @Test
    void theViewOfAnEarlierReleasesChunkIsNotCarriedOn() throws Exception {
        shipAll();
        ChunkName last = new ArchivedLog(objects(0)).last().orElseThrow();
        byte[] old =
                objects(0).read(last).toBuilder().clearViewWasLogged().build().toByteArray();
        Files.delete(filesIn("log").getLast());
        objects(0).add(last.withSha256(Sha256.of(old)), old);
        pay(0);
        long paid = nowMs;
        shippers.clear();
        shipAll();

        assertThat(restore(paid - 1)).isEqualTo(last.untilMs() - 1);
        assertNextPaymentIsRestored();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anArchiveThatGoesBackIsBroughtUpToDate(boolean logIsDropped) throws Exception {
        shipAll();
        List<Path> old = files();
        nowMs += HOUR;
        groups.forEach(group -> group.view = view(2, 0, 1));
        pay(0);
        shipAll();
        deleteAll(files(), old);
        if (logIsDropped) {
            groups.forEach(LoggedGroup::dropLog);
        }

        assertNextPaymentIsRestored();
    }

    @Test
    void aNewLeaderDoesNotGoOnBehindAGap() throws Exception {
        shipAll();
        List<Path> old = files();
        shipAll();
        List<Path> middle = files();
        shipAll();
        deleteAll(middle, old);
        shippers.clear();

        assertNextPaymentIsRestored();
    }

    @Test
    void aGroupThatHasGoneBackAddsNothing() throws Exception {
        pay(0);
        shipAll();
        List<Path> before = files();

        try (var old = new LoggedGroup(dir.resolve("old"), 0, () -> nowMs)) {
            old.lacksMark = true;
            assertThatThrownBy(() -> new LogShipper(old, objects(0)).ship()).hasMessage("lost history");
        }

        assertThat(files()).isEqualTo(before);
    }

    @Test
    void aBaseThatLacksAPieceIsMadeAgain() throws Exception {
        shipAll();
        objects(0).deletePiece(objects(0).piecesBefore(Long.MAX_VALUE).getFirst());

        assertNextPaymentIsRestored();
    }

    @ParameterizedTest
    @CsvSource({
        "pieces, 0",
        "pieces, -1",
        "pieces, 1",
        "bases, 0",
        "bases, 7000000",
        "views, 0",
        "views, 1",
        "log, 0",
        "log, -1",
        "hours, 1"
    })
    void noWrongObjectsStopTheBackupOrSpoilItsNextBase(String folder, int growth) throws Exception {
        shipAll();
        for (Path object : filesIn(folder)) {
            byte[] right = Files.readAllBytes(object);
            Files.write(object, Arrays.copyOf(right, growth == 0 ? 0 : right.length + growth));
        }
        nowMs += folder.equals("pieces") && growth != 0 ? 24 * HOUR : 0;
        shippers.clear();

        assertNextPaymentIsRestored();
    }

    @ParameterizedTest
    @ValueSource(strings = {"bases", "pieces"})
    void anEarlierBaseStandsInForADamagedOne(String folder) throws Exception {
        shipAll();
        List<Path> ofTheFirst = filesIn(folder);
        pay(0);
        nowMs += 24 * HOUR;
        shipAll();
        pay(0);
        long paid = nowMs;
        shipAll();
        assertThat(objects(0).bases()).hasSize(2);
        List<Path> ofTheSecond = filesIn(folder).stream()
                .filter(file -> !ofTheFirst.contains(file))
                .toList();
        Files.writeString(ofTheSecond.getLast(), "wrong");

        assertThat(restore(nowMs)).isGreaterThanOrEqualTo(paid);
    }

    @Test
    void aPieceThatCannotBeReadStopsNoBase() throws Exception {
        shipAll();
        Path piece = filesIn("pieces").getFirst();
        Files.delete(piece);
        Files.createDirectory(piece);

        assertNextPaymentIsRestored();
    }

    @Test
    void theScrubFindsEachWrongOrMissingObjectAndANewBaseDoesWithoutIt() throws Exception {
        shipAll();
        for (String folder : List.of("log", "pieces", "bases")) {
            for (boolean missing : List.of(false, true)) {
                BaseName base = objects(0).bases().getLast();
                List<Path> before = filesIn("log");
                shipAll();
                Path object = switch (folder) {
                    case "log" -> filesIn(folder).get(before.size());
                    case "pieces" ->
                        root.resolve(
                                "0000000000000001/0/pieces",
                                BaseShipper.piecesOf(objects(0).read(base)).getFirst());
                    default -> filesIn(folder).getLast();
                };
                assertThat(scrub(base)).isEmpty();
                Files.writeString(object, "wrong");
                if (missing) {
                    Files.delete(object);
                }
                groups.getFirst().dropLog();

                assertThat(scrub(base))
                        .as("%s", object)
                        .extracting(BackupScrub.Damage::base)
                        .containsExactly(base);
                new BaseShipper(groups.getFirst(), objects(0), dir.resolve("base"))
                        .shipIfDue(shipper(0).end(), Optional.of(base));
                assertNextPaymentIsRestored();
            }
        }
    }

    @Test
    void theScrubMendsTheTimesOfWrongChunksAndViewsFromTheLocalLog() throws Exception {
        shipAll();
        List<Path> before = filesIn("log");
        pay(0);
        long paid = nowMs;
        shipAll();
        for (Path object : Stream.concat(filesIn("log").stream().skip(before.size()), filesIn("views").stream())
                .toList()) {
            Files.writeString(object, "wrong");
        }
        assertThatThrownBy(() -> restore(paid)).hasMessageContaining("does not match");

        assertThat(scrub(objects(0).bases().getLast())).hasSize(3);

        assertThat(restore(paid)).isEqualTo(paid);
    }

    @ParameterizedTest
    @CsvSource({"log, false", "log, true", "pieces, false", "pieces, true", "bases, false"})
    void theScrubAlsoFindsWhatOnlyEarlierTimesNeed(String folder, boolean missing) throws Exception {
        shipAll();
        List<Path> before = filesIn("log");
        for (int day = 0; day < 2; day++) {
            pay(0);
            shipAll();
            nowMs += 24 * HOUR;
            shipAll();
        }
        List<BaseName> bases = objects(0).bases();
        List<String> pieces = new ArrayList<>(BaseShipper.piecesOf(objects(0).read(bases.getFirst())));
        pieces.removeAll(BaseShipper.piecesOf(objects(0).read(bases.get(1))));
        Path object = switch (folder) {
            case "log" -> filesIn(folder).get(before.size());
            case "pieces" -> root.resolve("0000000000000001/0/pieces", pieces.getFirst());
            default -> filesIn(folder).getFirst();
        };
        assertThat(bases).hasSize(3);
        assertThat(scrubOlder(_ -> {})).isEmpty();
        Files.writeString(object, "wrong");
        if (missing) {
            Files.delete(object);
        }

        assertThat(scrub(bases.getLast())).isEmpty();
        assertThat(scrubOlder(_ -> {})).extracting(BackupScrub.Damage::base).containsExactly(bases.getFirst());
    }

    @Test
    void whatRetentionDeletesUnderTheScrubIsNoDamage() throws Exception {
        for (int day = 0; day < 5; day++) {
            nowMs += 24 * HOUR;
            pay(0);
            shipAll();
        }

        assertThat(scrubOlder(_ -> assertThatCode(() -> new Retention(objects(0), 1).enforce(nowMs))
                        .doesNotThrowAnyException()))
                .isEmpty();
        assertThat(objects(0).bases()).hasSize(2);
    }

    private List<BackupScrub.Damage> scrubOlder(BackupScrub.Pause pause) throws IOException, InterruptedException {
        List<BackupScrub.Damage> found = new ArrayList<>();
        for (int turn = 0; turn < 2; turn++) {
            new BackupScrub(objects(0), shipper(0), pause, found::add).passOverOlder(turn);
        }
        return found;
    }

    private List<BackupScrub.Damage> scrub(BaseName base) throws IOException, InterruptedException {
        List<BackupScrub.Damage> found = new ArrayList<>();
        new BackupScrub(objects(0), shipper(0), _ -> {}, found::add).pass(base);
        return found;
    }

    private LogShipper shipper(int group) {
        return Objects.requireNonNull(shippers.get(group));
    }

    /** The first group's. */
    private List<Path> filesIn(String folder) throws IOException {
        return files().stream()
                .filter(file -> file.startsWith(root.resolve("0000000000000001/0", folder)))
                .toList();
    }

    private static void deleteAll(List<Path> files, List<Path> but) throws IOException {
        for (Path file : files) {
            if (!but.contains(file)) {
                Files.delete(file);
            }
        }
    }

    private void assertNextPaymentIsRestored() throws IOException, InterruptedException {
        shipAll();
        pay(0);
        long paid = nowMs;
        shipAll();
        assertThat(restore(paid)).isEqualTo(paid);
    }

    @Test
    void aWrongOrMissingObjectIsAnError() throws Exception {
        ship(0);
        ship(1);
        List<Path> beforeBases = files().stream()
                .filter(file -> file.toString().contains("/log/"))
                .toList();
        shipAll();
        pay(0);
        pay(1);
        long time = nowMs;
        nowMs += 1_000;
        ship(0);
        ship(1);
        List<Path> needed = files().stream()
                .filter(file -> file.toString().matches(".*/(log|bases|pieces|0/views)/.*"))
                .filter(file -> !beforeBases.contains(file))
                .toList();
        shipAll();
        assertThat(needed).hasSizeGreaterThan(15);
        for (Path object : needed) {
            byte[] right = Files.readAllBytes(object);
            Files.write(object, Arrays.copyOf(right, right.length - 1));
            assertThatThrownBy(() -> restore(time), "%s", object).hasMessageContaining("does not match");
            Files.delete(object);
            assertThatThrownBy(() -> restore(time), "%s", object).hasMessageFindingMatch("is missing|no cut");
            Files.write(object, right);
        }
        assertThat(restore(time)).isEqualTo(time);
    }

    @Test
    void aDamagedChunkIsNotNeededIfADeposedLeaderSentItsEntriesToo() throws Exception {
        shipAll();
        var deposed = new LogShipper(groups.getFirst(), objects(0));
        pay(0);
        long paid = nowMs;
        List<Path> before = files();
        ship(0);
        deposed.ship();
        List<Path> twins =
                files().stream().filter(file -> !before.contains(file)).toList();
        shipAll();

        assertThat(twins).hasSize(2);
        for (Path chunk : twins) {
            byte[] right = Files.readAllBytes(chunk);
            Files.writeString(chunk, "wrong");
            assertThat(restore(paid)).isEqualTo(paid);
            Files.write(chunk, right);
        }
    }

    @Test
    void theHostsThatARecoveryLeftBehindDoNotSpoilItsBackup() throws Exception {
        try (var left = new LoggedGroup(dir.resolve("left"), 0, () -> nowMs)) {
            LoggedGroup recovered = groups.getFirst();
            ClusterState.Builder view = view(1, 0).orElseThrow().toBuilder();
            Identity first = Identity.newBuilder().setIncarnation(7).build();
            left.view = Optional.of(view.setIdentity(first).build());
            var rival = new LogShipper(left, objects(0));
            new BaseShipper(left, objects(0), dir.resolve("base")).shipIfDue(rival.end());
            rival.ship();
            recovered.catchUpWith(left);

            view.getPredecessorBuilder().setIdentity(first);
            recovered.view = Optional.of(
                    view.setIdentity(Identity.newBuilder().setIncarnation(9)).build());
            recovered.elect();
            nowMs += 2_000;
            ship(0);
            recovered.ask(Build.transfer(recovered.shopper, "here", recovered.merchant, 1));
            left.ask(Build.transfer(left.shopper, "there", left.merchant, 2));
            nowMs += 2_000;
            ship(0);
            long endMs = nowMs - 1;
            nowMs += 2_000;
            rival.ship();

            assertThat(restore(nowMs)).isEqualTo(endMs);
            assertThat(ArchivedCluster.allIn(archive))
                    .extracting(ArchivedCluster::id)
                    .containsExactly("0000000000000001", "0000000000000001-0000000000000007");
            assertThat(ArchivedCluster.allIn(archive)
                            .getLast()
                            .cut(Instant.ofEpochMilli(nowMs))
                            .map(ArchivedCut::time))
                    .contains(Instant.ofEpochMilli(nowMs - 1));
        }
    }

    @Test
    void aGroupThatWasDownComesBackAsItsLogEndsAndKnowsOfItsLoss() throws Exception {
        shipAll();
        pay(0);
        shipAll();
        LoggedGroup alive = groups.getLast();
        nowMs += HOUR;
        alive.ask(Build.transfer(alive.shopper, "late", alive.merchant, 5));
        ship(1);

        ArchivedCut cut = ArchivedCluster.allIn(archive)
                .getFirst()
                .fullestCut(Instant.ofEpochMilli(nowMs))
                .orElseThrow();

        assertThat(GroupObjects.groupsIn(archive, 1)).containsOnly(0, 1);
        assertThat(cut.groups()).containsOnlyKeys(0, 1);
        for (var group : cut.groups().entrySet()) {
            Path state = dir.resolve("restored-" + group.getKey());
            LoggedGroup source = groups.get(group.getKey());
            restoreWhole(group.getValue(), StateFiles.live(state), state.resolveSibling("downloads-" + serial++));
            try (StateMachine restored = LoggedGroup.open(state, group.getKey())) {
                assertThat(source.contentsOf(restored).subList(0, 2))
                        .isEqualTo(source.truth.lastEntry().getValue().subList(0, 2));
                assertThat(restored.agreement().lostHistory()).isEqualTo(group.getKey() == 0);
            }
        }
    }

    @Test
    void historyThatHasLeftTheDisksIsFetchedAndCheckedUnlessItIsToStay() throws Exception {
        pay(0);
        Path segment = root.resolve(groups.getFirst().archiveHistory(archive));
        byte[] right = Files.readAllBytes(segment);
        shipAll();
        GroupRestore group = Objects.requireNonNull(cut(nowMs).groups().get(0));
        restoreWhole(group, dir.resolve("whole"), dir.resolve("downloads"));
        assertThat(dir.resolve("whole").resolve(Sha256.of(right) + ".segment")).hasBinaryContent(right);

        Files.write(segment, new byte[right.length]);
        assertThatThrownBy(() -> restore(nowMs)).hasMessageContaining("does not match");
        Files.delete(segment);
        assertThatThrownBy(() -> restore(nowMs)).hasMessageContaining("is missing");
        group.into(Files.createDirectory(dir.resolve("without")));
        assertThat(dir.resolve("without")).isDirectoryNotContaining("glob:**.segment");
    }

    @Test
    void aRepeatedRestoreFetchesOnlyTheSegmentsThatItLacksWhole() throws Exception {
        pay(0);
        Path segment = root.resolve(groups.getFirst().archiveHistory(archive));
        byte[] right = Files.readAllBytes(segment);
        String name = Sha256.of(right) + ".segment";
        shipAll();
        GroupRestore group = Objects.requireNonNull(cut(nowMs).groups().get(0));
        Path downloads = Files.createDirectory(dir.resolve("downloads"));
        Files.write(downloads.resolve(name), Arrays.copyOf(right, right.length / 2));

        restoreWhole(group, dir.resolve("first"), downloads);
        assertThat(dir.resolve("first").resolve(name)).hasBinaryContent(right);

        Files.delete(segment);
        restoreWhole(group, dir.resolve("second"), downloads);
        assertThat(dir.resolve("second").resolve(name)).hasBinaryContent(right);
    }

    private static void restoreWhole(GroupRestore group, Path folder, Path downloads) throws IOException {
        group.into(Files.createDirectories(folder));
        group.fetchHistory(folder, downloads);
    }

    @Test
    void aRestoreFailsIfAnyOfItsCallsDoesAndChangesNothing() throws Exception {
        shipAll();
        List<Path> before = files();
        AtomicInteger calls = new AtomicInteger();
        fails = () -> calls.incrementAndGet() == 0;
        restore(nowMs);
        for (int call = calls.get(); call > 0; call--) {
            calls.set(-call);
            assertThatThrownBy(() -> restore(nowMs)).hasMessage("injected");
        }
        assertThat(files()).isEqualTo(before);
    }

    @Test
    void aCutHasTheGroupsOnWhichAllLeadersAgreed() throws Exception {
        groups.getFirst().view = view(1, 0);
        shipAll();
        long alone = nowMs;
        groups.getFirst().view = view(2, 0, 1);
        groups.getLast().view = view(1, 0);
        shipAll();
        assertThat(cut(nowMs).groups()).as("the new group has yet to hear").containsOnlyKeys(0);
        assertThat(restore(nowMs)).isEqualTo(alone - 1);

        groups.getLast().view = view(3, 0, 1);
        shipAll();
        assertThat(cut(nowMs).groups()).containsOnlyKeys(0, 1);
        assertThat(cut(nowMs).view().getVersion()).isEqualTo(2);

        groups.getFirst().view = view(4, 0);
        nowMs += HOUR;
        ship(0);
        assertThat(restore(nowMs)).as("a removed group holds up no cut").isEqualTo(nowMs - 1);
    }

    @Test
    void aCutWhoseViewsLackAGroupThatHasSlotsIsAnError() throws Exception {
        shipAll();
        long before = nowMs - 1;
        nowMs += 2_000;
        Slots moved = Slots.of(IntStream.of(0));
        groups.getFirst()
                .ask(Build.step(
                        Move.newBuilder().setTarget(2).setSlots(moved.toBytes()).build()));
        groups.getFirst()
                .ask(Build.step(ShipmentReceipt.newBuilder()
                        .setTarget(2)
                        .setPlacement(new Placement(2).with(moved, 2).toBytes())
                        .build()));
        shipAll();

        assertThatThrownBy(() -> restore(nowMs)).hasMessageContaining("this cut lacks store group 2");
        assertThat(restore(before)).isEqualTo(before);
    }

    @Test
    void aGroupThatHasGoneAnotherWayBeginsAnotherTimeline() throws Exception {
        shipAll();
        try (LoggedGroup other = new LoggedGroup(dir.resolve("other"), 0, () -> nowMs)) {
            while (other.applied().index() <= groups.getFirst().applied().index()) {
                other.tick(0);
            }
            String timeline = objects(0).bases().getFirst().timeline();
            assertThat(new LogShipper(groups.getFirst(), objects(0)).end().timeline())
                    .isEqualTo(timeline);
            assertThat(new LogShipper(other, objects(0)).end().timeline()).isNotEqualTo(timeline);
        }
    }

    @Test
    void retentionKeepsItsDaysWhereverItIsCutShortAndWhateverTheClockSays() throws Exception {
        for (int halfDay = 0; halfDay < 12; halfDay++) {
            nowMs += 12 * HOUR;
            pay(halfDay % 2);
            shipAll();
        }
        int before = files().size();
        Random random = new Random(1);
        fails = () -> random.nextInt(15) == 0;
        for (int group = 0; group < 2; ) {
            try {
                new Retention(objects(group), 2).enforce(nowMs + group * 10_000L * HOUR);
                group++;
            } catch (IOException e) {
                assertThat(e).hasMessage("injected");
            }
        }
        fails = () -> false;
        assertThat(files()).hasSizeLessThan(before * 2 / 3);
        for (long time : List.of(nowMs - 48 * HOUR, nowMs - 24 * HOUR, nowMs - HOUR)) {
            assertThat(restore(time)).isEqualTo(time);
        }
        assertThatThrownBy(() -> restore(nowMs - 96 * HOUR)).hasMessage("no cut");
    }

    /** To the other group, with the credit delivered. */
    private void pay(int group) throws IOException {
        nowMs += 100;
        LoggedGroup from = groups.get(group);
        LoggedGroup to = groups.get(1 - group);
        from.ask(Build.transfer(from.shopper, "k" + serial++, to.merchant, 1));
        Answer pulled = from.ask(Build.pull(0));
        to.ask(Build.deliver(pulled.getFindings().getPulled().getParcels(0)).toBuilder()
                .setAfterMs(pulled.getTimeMs())
                .build());
    }

    private void shipAll() throws IOException, InterruptedException {
        for (int round = 0; round < 2; round++) {
            nowMs += 2_000;
            ship(0);
            ship(1);
        }
    }

    private void ship(int group) throws IOException, InterruptedException {
        if (!shippers.containsKey(group)) {
            shippers.put(group, new LogShipper(groups.get(group), objects(group)));
        }
        shippers.get(group).ship();
        new BaseShipper(groups.get(group), objects(group), dir.resolve("base"))
                .shipIfDue(shippers.get(group).end());
    }

    private GroupObjects objects(int group) {
        return new GroupObjects(archive, 1, group);
    }

    private ArchivedCut cut(long timeMs) throws IOException {
        return ArchivedCluster.allIn(archive)
                .getFirst()
                .cut(Instant.ofEpochMilli(timeMs))
                .orElseThrow(() -> new IOException("no cut"));
    }

    /** Checks the result, and returns its time. */
    private long restore(long timeMs) throws IOException {
        ArchivedCut cut = cut(timeMs);
        for (var group : cut.groups().entrySet()) {
            Path state = dir.resolve("restored-" + serial++);
            LoggedGroup source = groups.get(group.getKey());
            restoreWhole(group.getValue(), StateFiles.live(state), state.resolveSibling("downloads-" + serial++));
            try (StateMachine restored = LoggedGroup.open(state, group.getKey())) {
                assertThat(source.contentsOf(restored))
                        .isEqualTo(Objects.requireNonNull(
                                        source.truth.floorEntry(cut.time().toEpochMilli()))
                                .getValue());
            }
        }
        return cut.time().toEpochMilli();
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> all = Files.walk(root)) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private static Optional<ClusterState> view(long version, int... serving) {
        ClusterState.Builder view =
                ClusterState.newBuilder().setVersion(version).setFoundingGroups(2);
        for (int group : serving) {
            view.addGroupsBuilder().setId(group).setStage(Group.Stage.SERVING);
        }
        return Optional.of(view.build());
    }
}
