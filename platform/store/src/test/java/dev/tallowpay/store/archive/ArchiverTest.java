package dev.tallowpay.store.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.archive.Upload;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.history.EntryRange;
import dev.tallowpay.store.history.FileHistory;
import dev.tallowpay.store.history.History;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two replicas, of which the first leads, and an archive in a folder. */
class ArchiverTest {
    private static final Party OWNER = Names.shopper("ann");
    private static final int SEGMENTS = 5;

    private final List<Member> members = new ArrayList<>();
    private BooleanSupplier mishap = () -> false;
    private int keepLocalMib;

    @TempDir
    Path root;

    @AfterEach
    void closeAll() {
        members.forEach(member -> member.history.close());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void errorsAndCrashesAtEveryStepLoseNothing(long seed) throws Exception {
        Random random = new Random(seed);
        start("shared", "shared", 1);
        for (int step = 0; step < 150; step++) {
            Member member = members.get(random.nextInt(2));
            mishap = () -> random.nextInt(6) == 0;
            switch (random.nextInt(6)) {
                case 0 -> member.save();
                case 1 -> member.crash();
                default -> member.tryStep();
            }
            mishap = () -> false;
            member.assertWhole();
        }

        for (Member member : members) {
            member.archiveAll();
            // A file that a crash left behind is deleted only while no merge runs.
            await().atMost(Duration.ofMinutes(1))
                    .pollInSameThread()
                    .untilAsserted(() -> assertThat(member.segmentFiles()).isZero());
            member.assertWhole();
        }
        assertThat(objects())
                .hasSize(SEGMENTS)
                .allMatch(object -> object.startsWith(root.resolve("shared/000000000000002a/3")));
    }

    @Test
    void aReplicaThatCannotSeeTheObjectsKeepsItsCopies() throws Exception {
        start("shared", "not-the-same-folder", 1);
        members.getFirst().archiveAll();

        assertKeepsItsCopies(members.getLast(), "it is missing");
    }

    @Test
    void aReplicaKeepsItsCopiesIfTheLeadersWereOtherOnes() throws Exception {
        start("shared", "shared", 2);
        members.getFirst().archiveAll();

        assertKeepsItsCopies(members.getLast(), "other bytes");
    }

    @Test
    void aWrongObjectIsNeitherOverwrittenNorTrustedAndHoldsUpNoOther() throws Exception {
        start("shared", "shared", 1);
        Member leader = members.getFirst();
        leader.archive.upload(leader.history.localSegments().getFirst());
        Path wrong = Files.writeString(objects().getFirst(), "wrong");

        for (int step = 0; step < 4 * SEGMENTS; step++) {
            leader.tryStep();
        }

        assertThat(wrong).hasContent("wrong");
        assertThat(leader.segmentFiles()).isOne();
        leader.assertWhole();
    }

    @Test
    void theNewestHistoryStaysLocal() throws Exception {
        keepLocalMib = 1;
        start("shared", "shared", 1);
        members.getFirst().archiveAll();

        assertThat(objects()).hasSize(SEGMENTS);
        assertThat(members.getFirst().segmentFiles()).isEqualTo(SEGMENTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void segmentsThatTheArchiveHasLostAreSentAgainWhetherOrNotTheyAreToLeave(int keptMib) throws Exception {
        keepLocalMib = keptMib;
        start("shared", "shared", 1);
        Member leader = members.getFirst();
        for (int step = 0; step < SEGMENTS; step++) {
            leader.archiver.step();
        }
        for (Path object : objects()) {
            Files.delete(object);
        }

        for (int step = 0; step < 2 * SEGMENTS; step++) {
            leader.tryStep();
        }

        assertThat(objects()).hasSize(SEGMENTS);
        assertThat(leader.segmentFiles()).isEqualTo((long) keptMib * SEGMENTS);
        leader.assertWhole();
    }

    @Test
    void aFollowerSendsAgainWhatOnlyItHas() throws Exception {
        start("shared", "shared", 1);
        members.getFirst().archiveAll();
        for (Path object : objects()) {
            Files.delete(object);
        }

        members.getLast().archiveAll();

        assertThat(objects()).hasSize(SEGMENTS);
        members.forEach(Member::assertWhole);
    }

    private static void assertKeepsItsCopies(Member member, String why) throws IOException {
        for (int step = 0; step < SEGMENTS; step++) {
            assertThatThrownBy(member.archiver::step).hasMessageContaining(why);
        }
        assertThat(member.segmentFiles()).isEqualTo(SEGMENTS);
        member.assertWhole();
    }

    private void start(String leadersArchive, String followersArchive, int followersChange) throws IOException {
        members.add(new Member("leader", leadersArchive, 1));
        members.add(new Member("follower", followersArchive, followersChange));
    }

    private List<Path> objects() throws IOException {
        try (Stream<Path> files = Files.walk(root.resolve("shared"))) {
            return files.filter(Files::isRegularFile).toList();
        }
    }

    private void mayFail() throws IOException {
        if (mishap.getAsBoolean()) {
            throw new IOException("injected");
        }
    }

    /** A call may fail before or after its effect. A write may be acknowledged and lost, and a read may be wrong. */
    private ObjectStore unreliable(ObjectStore store) {
        return new ObjectStore() {
            @Override
            public boolean putOnce(String name, Upload contents) throws IOException {
                mayFail();
                boolean put = mishap.getAsBoolean() || store.putOnce(name, contents);
                mayFail();
                return put;
            }

            @Override
            public InputStream get(String name) throws IOException {
                mayFail();
                return mishap.getAsBoolean() ? InputStream.nullInputStream() : store.get(name);
            }

            @Override
            public byte[] get(String name, long offset, int bytes) throws IOException {
                mayFail();
                return mishap.getAsBoolean() ? new byte[bytes] : store.get(name, offset, bytes);
            }

            @Override
            public List<String> list(String folder, String after, int limit) throws IOException {
                return store.list(folder, after, limit);
            }

            @Override
            public void delete(String name) {
                throw new AssertionError("history is never deleted");
            }

            @Override
            public void close() {
                store.close();
            }
        };
    }

    private final class Member implements Archiver.Group {
        final SegmentArchive archive;
        final Archiver archiver;
        FileHistory history;

        private final Path folder;
        private final Entry entry;
        private final List<Archived> unsaved = new ArrayList<>();
        private String saved = "";

        Member(String name, String archiveFolder, int change) throws IOException {
            folder = Files.createDirectory(root.resolve(name));
            entry = Entry.newBuilder().setChange(change).build();
            var settings = new ArchiveSettings(
                    ArchiveLocation.of(Files.createDirectories(root.resolve(archiveFolder))), keepLocalMib);
            archive = new SegmentArchive(
                    42,
                    3,
                    () -> Optional.of(settings),
                    location -> unreliable(location.open()),
                    new PrometheusRegistry());
            archiver =
                    new Archiver(archive, this, () -> archiveFolder.equals("shared"), folder, new PrometheusRegistry());
            history = FileHistory.open(folder, saved, 1 << 20, archive);
            for (int segment = 0; segment < SEGMENTS; segment++) {
                OwnerHistory part = OwnerHistory.newBuilder()
                        .setOwner(OWNER)
                        .setFirstSequence(segment + 1L)
                        .addEntries(entry)
                        .build();
                history.seal(segment, 0, () -> List.of(part));
            }
            save();
        }

        @Override
        public Optional<History> history() {
            return Optional.of(history);
        }

        @Override
        public boolean leads() {
            return equals(members.getFirst());
        }

        @Override
        public void commit(Archived archived) throws IOException {
            mayFail();
            for (Member member : members) {
                member.unsaved.add(archived);
                member.history.archived(archived);
                member.history.awaitChanges();
            }
            mayFail();
        }

        void tryStep() throws InterruptedException {
            try {
                archiver.step();
            } catch (IOException e) {
                assertThat(e).hasMessageFindingMatch("injected|other bytes|missing");
            }
        }

        void archiveAll() throws IOException, InterruptedException {
            for (int steps = 0; archiver.step(); steps++) {
                assertThat(steps).isLessThan(2 * SEGMENTS);
            }
        }

        void save() throws IOException {
            History.Save save = history.save();
            save.await();
            save.commit();
            saved = save.name();
            unsaved.clear();
        }

        void crash() throws IOException {
            history.close();
            history = FileHistory.open(folder, saved, 1 << 20, archive);
            unsaved.forEach(history::archived);
            history.awaitChanges();
        }

        long segmentFiles() throws IOException {
            save();
            history.awaitChanges();
            try (Stream<Path> files = Files.list(folder)) {
                return files.filter(file -> file.toString().endsWith(".segment"))
                        .count();
            }
        }

        void assertWhole() {
            assertThat(NotInMemory.await(() -> history.entries(OWNER, new EntryRange(1, SEGMENTS, false))))
                    .hasSize(SEGMENTS)
                    .containsOnly(entry);
        }
    }
}
