package dev.tallowpay.store.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.recent.Sales;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileHistoryTest {
    private final FakeArchive archive = new FakeArchive();
    private final List<FileHistory> opened = new ArrayList<>();

    @TempDir
    Path root;

    @AfterEach
    void closeAll() {
        opened.forEach(FileHistory::close);
    }

    /** Two groups. The second has two replicas, which save and restart at different times. The format rises meanwhile. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void answersAsListsDoAcrossSealsRestartsMovesAndArchiving(long seed) throws IOException {
        Random random = new Random(seed);
        RandomPast past = new RandomPast(seed);
        FileHistory[] all = {open("0", ""), open("1", ""), open("2", "")};
        Slots[] held = {past.slots(), Slots.NONE};
        for (int step = 0; step < 60; step++) {
            int replica = random.nextInt(3);
            int group = Math.min(replica, 1);
            int format = step < 20 ? 8 : KnownCommands.NEWEST_FORMAT;
            Stream.of(all).forEach(history -> history.enterFormat(format));
            FileHistory[] replicas = Arrays.copyOfRange(all, group, 1 + 2 * group);
            switch (random.nextInt(7)) {
                case 0 -> {
                    String name = save(all[replica]);
                    all[replica].drop(past.slots());
                    all[replica].settle();
                    all[replica].close();
                    all[replica] = open(Integer.toString(replica), name);
                }
                case 1 -> {
                    all[replica].settle();
                    for (LocalSegment segment : all[replica].localSegments()) {
                        Archived archived = archive.upload(segment);
                        Stream.of(replicas).forEach(history -> FakeArchive.archiveAndDrop(archived, history));
                    }
                }
                case 2 -> {
                    Slots moved = Slots.of(held[group].stream().filter(_ -> random.nextInt(3) == 0));
                    FileHistory[] targets = Arrays.copyOfRange(all, 1 - group, 3 - 2 * group);
                    move(all[replica], moved, () -> past.seal(held[group], replicas), targets);
                    Stream.of(replicas).forEach(history -> history.drop(moved));
                    held[group] = held[group].minus(moved);
                    held[1 - group] = held[1 - group].plus(moved);
                    past.check(targets[0], moved);
                }
                case 3 -> save(all[replica]);
                default -> past.seal(held[group], replicas);
            }
        }
        for (int replica = 0; replica < 3; replica++) {
            save(all[replica]);
            past.check(all[replica], held[Math.min(replica, 1)]);
        }
        assertThat(all[1].settle().segments()).isEqualTo(all[2].settle().segments());
    }

    @Test
    void aLookForManyKeysPassesTheSealedOnesAndHardlyAnyOther() throws IOException {
        FileHistory history = open("a", "");
        List<SoughtKey> sought = new ArrayList<>();
        for (int segment = 0; segment < 3; segment++) {
            List<OwnerHistory> owners = new ArrayList<>();
            for (int i = 0; i < 200; i++) {
                Party owner = Names.shopper("s" + i);
                Text key = Names.text("k" + segment);
                OwnerHistory.Builder part = OwnerHistory.newBuilder().setOwner(owner);
                part.addKeysBuilder().getKeyBuilder().setText(key);
                if (i % 2 == 0) {
                    owners.add(part.build());
                }
                sought.add(new SoughtKey(
                        Names.slotOf(owner),
                        Span.of(Names.subject(owner)),
                        Span.of(Names.serial(key).toByteArray())));
            }
            history.seal(segment, 0, () -> owners);
        }
        history.settle();

        BitSet passed = history.mayHaveKeys(sought);

        assertThat(passed.stream().filter(i -> i % 2 == 0)).hasSize(300);
        assertThat(passed.stream().filter(i -> i % 2 == 1)).hasSizeLessThan(5);
    }

    @Test
    void eightRunsAreMergedOrFourThatAreSearchedOften() throws IOException {
        Checkouts checkouts = new Checkouts(1_000, 100);
        FileHistory history = open("a", "");
        for (int segment = 0; segment < 12; segment++) {
            history.seal(segment, 0, checkouts.next(1_000));
            history.settle();
        }
        assertThat(history.settle().indexes().toManifest().getRunsList()).hasSize(1 + 4);

        for (int i = 0; i < 1_000; i++) {
            CreditQuery credit =
                    CreditQuery.newBuilder().setSerial(checkouts.bytes(12)).build();
            Party shopper = checkouts.anyShopper();
            assertThat(RandomPast.fetching(() -> history.hasCredit(shopper, credit)))
                    .isFalse();
        }

        assertThat(history.settle().indexes().toManifest().getRunsList()).hasSize(1 + 1);
    }

    @Test
    void largeFiltersAreLoadedAfterTheStartAndABadRunIsReported() throws IOException {
        Path folder = Files.createDirectory(root.resolve("a"));
        String name;
        try (FileHistory history = FileHistory.open(folder, "", 256 << 20, archive)) {
            history.enterFormat(KnownCommands.NEWEST_FORMAT);
            Sales sales = new Sales(1_000);
            for (int segment = 0; segment < 14; segment++) {
                history.seal(segment, 0, sales.next(40_000));
                history.settle();
            }
            name = save(history);
            history.settle();
        }
        FileHistory sound = open("a", name);
        Awaitility.await().until(sound::isLoaded);
        assertThat(sound.takeDamage()).isEmpty();
        assertThat(sound.settle().indexes().filterBytes()).isPositive();

        flip(filesIn("a", ".lookup").getFirst(), 20);
        FileHistory bad = open("a", name);

        Awaitility.await().until(() -> bad.takeDamage().isPresent());
        assertThat(bad.isLoaded()).isFalse();
    }

    @Test
    void aCopyThatWasBrokenOffCanBeginAgain() throws IOException {
        RandomPast past = new RandomPast(1);
        FileHistory source = filled("source", past);
        FileHistory target = open("target", "");

        move(source, past.slots(), () -> {}, target);
        move(source, past.slots(), () -> past.seal(past.slots(), source), target);
        target.settle();
        save(target);

        past.check(target, past.slots());
        assertThat(target.take(ByteString.copyFromUtf8("no piece"))).isFalse();
    }

    @Test
    void droppedSlotsFreeTheirDisk() throws IOException {
        RandomPast past = new RandomPast(1);
        FileHistory history = filled("a", past);
        FileHistory rest = open("b", "");
        Slots staying = past.slots().lowest(2);
        move(history, staying, () -> {}, rest);
        save(rest);

        history.drop(past.slots().minus(staying));
        history.settle();
        save(history);
        history.settle();

        assertThat(bytesIn("a", ".segment")).isEqualTo(bytesIn("b", ".segment"));
        assertThat(filesIn("a", "")).containsExactlyInAnyOrderElementsOf(history.files());
        assertThat(openSegments()).allMatch(Files::exists);
        past.check(history, staying);
    }

    @Test
    void segmentsThatWereReadStayOpenUntilTheHistoryCloses() throws IOException {
        RandomPast past = new RandomPast(1);
        FileHistory history = filled("a", past);
        past.check(history, past.slots());
        assertThat(openSegments()).isNotEmpty();

        opened.removeLast().close();

        assertThat(openSegments()).isEmpty();
    }

    /** A known issue: see journal/large-store.md. */
    @Tag("known-issue")
    @Test
    void expectedToFailARebuildCopiesAboutAsMuchAfterFourTimesTheArchivedHistory() throws IOException {
        Checkouts checkouts = new Checkouts(1_000, 100);
        FileHistory history = open("a", "");
        List<Long> bytes = new ArrayList<>();
        for (int segment = 0; segment < 4; segment++) {
            history.seal(segment, 0, checkouts.next(10_000));
            history.settle();
            FakeArchive.archiveAndDrop(archive.upload(history.localSegments().getFirst()), history);
            save(history);
            bytes.add(history.files().stream()
                    .mapToLong(file -> file.toFile().length())
                    .sum());
        }

        assertThatThrownBy(() -> assertThat(bytes.getLast()).isLessThan(2 * bytes.getFirst()))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void anArchivedCheckoutLeavesAtMost30BytesAndFiltersKeepToTheirMemory() throws IOException {
        Checkouts checkouts = new Checkouts(16_000, 100);
        FileHistory history = open("a", "");
        for (int segment = 0; segment < 16; segment++) {
            history.seal(segment, 0, checkouts.next(20_000));
            history.settle();
            FakeArchive.archiveAndDrop(archive.upload(history.localSegments().getFirst()), history);
        }
        save(history);

        assertThat(history.settle().indexes().filterBytes()).isLessThanOrEqualTo(256 << 10);
        assertThat(bytesIn("a", "") + 2 * 320_000).isLessThanOrEqualTo(30 * 320_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {".segment", ".lookup"})
    void aBadFileIsAnErrorAndIsReported(String suffix) throws IOException {
        RandomPast past = new RandomPast(1);
        FileHistory history = filled("a", past);
        for (Path file : filesIn("a", suffix)) {
            flip(file, 20);
            assertThatThrownBy(() -> HistoryFiles.verify(file)).isInstanceOf(BadFileException.class);
        }

        assertThatThrownBy(() -> past.check(history, past.slots())).hasCauseInstanceOf(BadFileException.class);
        assertThat(history.takeDamage()).isPresent();
    }

    @Test
    void aWrongOrMissingObjectIsAnErrorUntilTheRightOneIsBack() throws IOException {
        RandomPast past = new RandomPast(1);
        FileHistory history = filled("a", past);
        Archived archived = archive.upload(history.localSegments().getFirst());
        FakeArchive.archiveAndDrop(archived, history);
        save(history);
        Map<ObjectRef, byte[]> right = Map.copyOf(archive.objects);

        archive.objects.clear();
        assertThatThrownBy(() -> past.check(history, past.slots())).isInstanceOf(UncheckedIOException.class);
        archive.objects.put(
                archived.getObject(),
                Files.readAllBytes(filled("b", new RandomPast(2))
                        .localSegments()
                        .getFirst()
                        .file()));
        assertThatThrownBy(() -> past.check(history, past.slots())).isInstanceOf(UncheckedIOException.class);
        assertThat(RandomPast.fetching(() -> history.key(Names.shopper("s0"), Names.text("new"))))
                .isEqualTo(Recalled.getDefaultInstance());
        archive.objects.putAll(right);

        past.check(history, past.slots());
        assertThat(history.takeDamage()).isEmpty();
    }

    @Test
    void aQuestionMayNeedMoreArchivedBlocksThanTheCacheHolds() throws IOException {
        Party merchant = Names.merchant("m");
        OwnerHistory.Builder sales =
                OwnerHistory.newBuilder().setOwner(merchant).setFirstSequence(1);
        String fillsABlock = "r".repeat(50_000);
        for (int i = 0; i < 1_000; i++) {
            sales.addEntriesBuilder()
                    .setCounterparty(Names.shopper("s"))
                    .setSerial(ByteString.copyFromUtf8("o" + i))
                    .addLinesBuilder()
                    .setSku("a");
            sales.addEntriesBuilder().setKind(Entry.Kind.PAYOUT).setReference(fillsABlock);
        }
        FileHistory history = open("a", "");
        history.seal(0, 0, () -> List.of(sales.build()));
        history.settle();
        FakeArchive.archiveAndDrop(archive.upload(history.localSegments().getFirst()), history);
        history.settle();
        List<OrderId> orders = sales.getEntriesList().stream()
                .map(entry -> SealedOrder.orderOf(merchant, entry))
                .filter(Objects::nonNull)
                .toList();

        assertThat(RandomPast.fetching(() -> history.orders(merchant, orders)))
                .hasSize(1_000)
                .allMatch(order -> order.sale() != null);
    }

    @Test
    void twoBadCopiesOfASegmentMakeAGoodOneUnlessTheSameBlockIsBad() throws IOException {
        Path theirs = filled("a", new RandomPast(1)).localSegments().getFirst().file();
        Path ours = filled("b", new RandomPast(1)).localSegments().getFirst().file();
        byte[] whole = Files.readAllBytes(theirs);
        flip(theirs, 8);
        flip(ours, whole.length - 1);

        HistoryFiles.verifyOrMend(theirs, root.resolve("b"));
        assertThat(theirs).hasBinaryContent(whole);

        flip(theirs, whole.length - 2);
        assertThatThrownBy(() -> HistoryFiles.verifyOrMend(theirs, root.resolve("b")))
                .isInstanceOf(BadFileException.class);
    }

    @Test
    void changesWaitWhileTheFolderTakesNoFiles() throws IOException {
        RandomPast past = new RandomPast(1);
        FileHistory history = filled("a", past);
        Files.move(root.resolve("a"), root.resolve("away"));
        for (int i = 0; i < 33; i++) {
            past.seal(past.slots(), history);
        }
        History.Save save = history.save();

        assertThatThrownBy(save::await).isInstanceOf(IOException.class);
        assertThat(history.hasRoom()).isFalse();

        Files.move(root.resolve("away"), root.resolve("a"));
        Awaitility.await().ignoreExceptions().untilAsserted(save::await);
        assertThat(history.hasRoom()).isTrue();
        history.close();
        past.check(open("a", save.name()), past.slots());
    }

    static String save(History history) throws IOException {
        History.Save save = history.save();
        save.await();
        save.commit();
        return save.name();
    }

    private static void move(History source, Slots slots, Runnable meanwhile, History... targets) {
        Stream.of(targets).forEach(target -> target.drop(slots));
        try (HistoryExport export = source.export(slots)) {
            meanwhile.run();
            while (!export.isCaughtUp()) {
                if (export.hasFailed()) {
                    move(source, slots, () -> {}, targets);
                    return;
                }
                ByteString piece = export.next();
                for (History target : targets) {
                    assertThat(piece.isEmpty() || (target.take(piece) && piece.size() <= HistoryExport.PIECE_BYTES))
                            .isTrue();
                }
            }
        }
    }

    private FileHistory filled(String folder, RandomPast past) throws IOException {
        FileHistory history = open(folder, "");
        for (int i = 0; i < 6; i++) {
            past.seal(past.slots(), history);
        }
        history.settle();
        save(history);
        history.settle();
        return history;
    }

    private FileHistory open(String folder, String name) throws IOException {
        Path path = Files.createDirectories(root.resolve(folder));
        opened.add(
                FileHistory.open(path, name, 256 << 10, archive, new Random(opened.size())::nextLong, Duration.ZERO));
        return opened.getLast();
    }

    private List<Path> filesIn(String folder, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(root.resolve(folder))) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }

    /** The name of a deleted one has a suffix. */
    private List<Path> openSegments() throws IOException {
        List<Path> open = new ArrayList<>();
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors) {
                try {
                    open.add(Files.readSymbolicLink(descriptor));
                } catch (NoSuchFileException _) {
                    // Another thread has just closed it.
                }
            }
        }
        Path own = root.toRealPath();
        return open.stream()
                .filter(file -> file.startsWith(own) && file.toString().contains(".segment"))
                .toList();
    }

    private long bytesIn(String folder, String suffix) throws IOException {
        return filesIn(folder, suffix).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private static void flip(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
    }
}
