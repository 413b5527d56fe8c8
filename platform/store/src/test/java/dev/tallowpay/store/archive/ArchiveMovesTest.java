package dev.tallowpay.store.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.Seat;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ArchiveMovesTest {
    @TempDir
    Path dir;

    private final AtomicLong specVersion = new AtomicLong();

    /** A named pipe that nobody writes hangs its reader in the kernel, as a share without its server does. */
    @Test
    void aMoveFreesWhoeverWaitsForAPlaceThatHangs() throws Exception {
        try (var replica = new Replica("replica", "a")) {
            replica.marks.add(mark(1));
            Path pipe = dir.resolve("a/hung");
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();
            var read = new FutureTask<>(() -> replica.archive.store().get("hung", 0, 1));
            Thread reader = Thread.ofPlatform().daemon().start(read);
            eventually(() -> reader.getState() == Thread.State.TIMED_WAITING);

            replica.moveTo("b");

            assertThatThrownBy(read::get).hasMessageContaining("no longer used");
            Files.newOutputStream(pipe).close();
            eventually(() -> replica.hasLeft("a"));
        }
    }

    @Test
    void aNewPlaceGetsTheMarkThatTheOldOneHad() throws IOException {
        try (var replica = new Replica("replica", "a")) {
            replica.marks.add(mark(1));
            replica.moveTo("b");
            replica.marks.add(mark(1));

            assertThat(replica.marks.latest()).isEqualTo(mark(1));
            eventually(() -> replica.hasLeft("a"));
        }
    }

    @Test
    void aReplicaFromBeforeTwoMovesLearnsTheLastPlaceAndItsMark() throws IOException {
        try (var replica = new Replica("replica", "a")) {
            replica.marks.add(mark(1));
            replica.moveTo("b");
            replica.marks.add(mark(2));
            eventually(() -> replica.hasLeft("a"));
            replica.moveTo("c");
            replica.marks.add(mark(3));
            eventually(() -> replica.hasLeft("b"));
        }

        try (var old = new Replica("snapshot", "a")) {
            assertThatThrownBy(old.marks::latest)
                    .hasMessageContaining("to " + dir.resolve("c"))
                    .isInstanceOfSatisfying(
                            MovedArchiveException.class,
                            moved -> assertThat(moved.mark()).isEqualTo(mark(3)));
        }
    }

    @Test
    void aCopyOfTheOldPlaceHasNotBeenLeftAndAMoveBackTakesTheSignpostDown() throws IOException {
        try (var replica = new Replica("replica", "a")) {
            replica.marks.add(mark(1));
            replica.moveTo("b");
            replica.marks.add(mark(2));
            eventually(() -> replica.hasLeft("a"));
            Folders.copy(dir.resolve("a"), dir.resolve("copy"));
            assertThat(replica.hasLeft("copy")).isFalse();

            replica.moveTo("a");

            eventually(() -> replica.hasLeft("b") && !replica.hasLeft("a"));
            assertThat(replica.marks.latest()).isEqualTo(mark(1));
        }
    }

    @Test
    void aPlaceThatWasDownGetsItsSignpostAfterARestart() throws IOException {
        try (var replica = new Replica("replica", "a")) {
            replica.marks.add(mark(1));
            Files.move(dir.resolve("a"), dir.resolve("away"));
            replica.moveTo("b");
            eventually(() -> Files.exists(replica.places)
                    && Files.readString(replica.places)
                            .contains(dir.resolve("b").toString()));
        }
        Files.move(dir.resolve("away"), dir.resolve("a"));

        try (var replica = new Replica("replica", "b")) {
            eventually(() -> replica.hasLeft("a"));
        }
    }

    @Test
    void aMoveBackWhileTheReplicaIsDownTakesTheSignpostDownToo() throws IOException {
        moveFromAToB();

        try (var replica = new Replica("replica", "a")) {
            eventually(() -> replica.hasLeft("b") && !replica.hasLeft("a"));
        }
    }

    @Test
    void aViewThatHasGoneBackIsNoMoveBack() throws IOException {
        moveFromAToB();
        specVersion.set(0);

        try (var replica = new Replica("replica", "a")) {
            replica.awaitSettledIn("a");
            assertThat(replica.hasLeft("a")).isTrue();
            eventually(() -> replica.hasLeft("b"));
        }
    }

    private void moveFromAToB() throws IOException {
        try (var replica = new Replica("replica", "a")) {
            replica.marks.add(mark(1));
            replica.awaitSettledIn("a");
            replica.moveTo("b");
            replica.marks.add(mark(2));
            replica.awaitSettledIn("b");
            eventually(() -> replica.hasLeft("a"));
        }
    }

    private static LogPosition mark(long index) {
        return LogPosition.newBuilder().setTerm(1).setIndex(index).build();
    }

    private static void eventually(Callable<Boolean> condition) {
        await().atMost(Duration.ofMinutes(1)).until(condition);
    }

    private final class Replica implements AutoCloseable {
        final SegmentArchive archive;
        final MarkArchive marks;
        final Path places;

        private final ArchiveMoves moves;
        private volatile Optional<ArchiveSettings> settings = Optional.empty();

        Replica(String name, String place) throws IOException {
            moveTo(place);
            var folder = new DataFolder(Files.createDirectories(dir.resolve(name)), new Seat(1, 0, 0));
            places = folder.dir().resolve("places");
            archive = new SegmentArchive(
                    folder, () -> settings, () -> new Viewpoint("", true, specVersion.get()), new PrometheusRegistry());
            marks = new MarkArchive(archive);
            moves = new ArchiveMoves(archive, places);
            moves.start();
        }

        void moveTo(String place) throws IOException {
            settings = Optional.of(
                    new ArchiveSettings(ArchiveLocation.of(Files.createDirectories(dir.resolve(place))), 0));
            specVersion.incrementAndGet();
        }

        void awaitSettledIn(String place) {
            String name = ArchiveLocation.of(dir.resolve(place)).placeName();
            eventually(() -> {
                Itinerary saved = Itinerary.read(places.resolveSibling("archive-itinerary"));
                return saved.specVersion() == specVersion.get()
                        && saved.placeNames().getLast().equals(name);
            });
        }

        boolean hasLeft(String place) throws IOException {
            var location = ArchiveLocation.of(dir.resolve(place));
            return new Signpost(location.open(), 1, location).destination().isPresent();
        }

        @Override
        public void close() {
            moves.close();
        }
    }
}
