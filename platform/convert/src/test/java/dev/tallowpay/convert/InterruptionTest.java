package dev.tallowpay.convert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.state.LogEntry;
import dev.tallowpay.store.state.OtherShardException;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.table.Failures;
import dev.tallowpay.store.table.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens to a replica on the way, it ends with what an undisturbed one has. */
class InterruptionTest {
    private static final int SHARD = 1;

    private final Path dir;
    private final Path checkpoint;
    private final List<LogEntry> log;
    private final List<Object> undisturbed;
    private final Path converted;

    InterruptionTest(@TempDir Path temp) throws IOException {
        dir = temp.resolve("replica");
        converted = temp.resolve("converted");
        try (Sample sample = Sample.of(58)) {
            checkpoint = TestReplica.copy(sample.checkpoints(SHARD).get(2), temp.resolve("checkpoint"));
            log = sample.log(SHARD);
        }
        try (var peer = TestReplica.from(checkpoint, temp.resolve("peer"), SHARD)) {
            undisturbed = peer.convert(log).contents();
            peer.state.checkpoint(converted);
        }
    }

    @Test
    void theOldFilesAndTheLogAreKeptUntilTheNewStateIsWhole() throws IOException {
        TestReplica.copy(checkpoint, dir.resolve("state/db"));
        for (String reached : List.of("old", "new/sorting", "new/checkpoint/CURRENT")) {
            try (var replica = new TestReplica(dir, SHARD, TestReplica.ROOM)) {
                replica.end(log);
                if (!reached.equals("old")) {
                    assertThat(replica.state.maintain()).isFalse();
                    TestReplica.await(
                            () -> Files.exists(scratch(reached)) || Files.exists(scratch("new/checkpoint/CURRENT")));
                }
                assertThat(replica.state.durableIndex()).isEqualTo(replica.state.indexOf(checkpoint));
            }
            for (Path file : TestReplica.filesIn(checkpoint, "")) {
                assertThat(dir.resolve("state/db").resolve(file.getFileName())).hasSameBinaryContentAs(file);
            }
        }
        assertConvertsAfterARestart();
    }

    /** What a kill leaves before the rename, after it, and while the old files are being deleted. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aKillAsTheNewStateTakesItsPlace(int step) throws IOException {
        TestReplica.copy(checkpoint, dir.resolve("state/db"));
        TestReplica.copy(checkpoint, scratch("old"));
        TestReplica.copy(converted, step == 0 ? scratch("new/checkpoint") : dir.resolve("state/replacement"));
        if (step == 2) {
            Files.delete(dir.resolve("state/db/CURRENT"));
        }
        assertConvertsAfterARestart();
    }

    @Test
    void withoutRoomItWaitsAndSaysWhyAndCanTakeAConvertedPeersState() throws IOException {
        TestReplica.copy(checkpoint, dir.resolve("state/db"));
        try (var replica = new TestReplica(dir, SHARD, new Room(Long.MAX_VALUE, Duration.ZERO))) {
            replica.end(log);
            assertThat(replica.state.maintain()).isFalse();
            assertThat(replica.state.status().get("converting")).asString().contains("MB free");
            assertThat(scratch("new")).doesNotExist();

            replica.state.restore(converted, () -> false);

            assertThat(replica.contents()).isEqualTo(undisturbed);
        }
    }

    @Test
    void aDiskThatFailsTheReplaySendsItBackToTheOldState() throws IOException {
        try (var replica = TestReplica.from(checkpoint, dir, SHARD)) {
            Path away = Files.move(dir.resolve("state/db/CURRENT"), dir.resolve("away"));
            replica.end(log);
            assertThat(replica.state.appliedIndex()).isEqualTo(replica.state.durableIndex());

            Files.move(away, dir.resolve("state/db/CURRENT"));

            assertThat(replica.convert(log).contents()).isEqualTo(undisturbed);
        }
    }

    @Test
    void aConversionThatFailsIsTriedAgain() throws IOException {
        try (var replica = TestReplica.from(checkpoint, dir, SHARD)) {
            replica.end(log);
            replica.state.maintain();
            Path away = Files.move(dir.resolve("state/db/lineage"), dir.resolve("away"));
            TestReplica.await(() -> !replica.state.maintain()
                    && replica.state.status().toString().contains("waiting"));

            assertThat(scratch("new")).doesNotExist();
            Files.move(away, dir.resolve("state/db/lineage"));

            assertThat(replica.convert(log).contents()).isEqualTo(undisturbed);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".journal", ".run", ".sst"})
    void aFlippedBitIsDamageAndAPeersOldStateMendsIt(String suffix) throws IOException {
        for (Path file : TestReplica.filesIn(TestReplica.copy(checkpoint, dir.resolve("state/db")), suffix)) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[100] ^= 4;
            Files.write(file, bytes);
        }
        try (var replica = new TestReplica(dir, SHARD, TestReplica.ROOM)) {
            assertThatThrownBy(() -> replica.convert(log))
                    .isInstanceOf(StorageException.class)
                    .matches(Failures::isDamage);

            replica.state.restore(snapshotOfAPeerThatReplays(), () -> false);

            assertThat(replica.convert(log).contents()).isEqualTo(undisturbed);
        }
    }

    @Test
    void anEmptyReplicaTakesAnOldSnapshot() throws IOException {
        try (var replica = new TestReplica(dir, SHARD, TestReplica.ROOM)) {
            replica.state.restore(snapshotOfAPeerThatReplays(), () -> false);
        }
        assertConvertsAfterARestart();
    }

    @Test
    void whatAnUnfinishedFlushLeftInTheJournalIsLeftOut() throws IOException {
        Path last = TestReplica.filesIn(TestReplica.copy(checkpoint, dir.resolve("state/db")), ".journal")
                .getLast();
        Files.write(last, Files.readAllBytes(last), StandardOpenOption.APPEND);
        assertConvertsAfterARestart();
    }

    @Test
    void anotherShardsDataIsRefused() {
        assertThatThrownBy(() -> TestReplica.from(checkpoint, dir, 0)).hasCauseInstanceOf(OtherShardException.class);
    }

    private Path snapshotOfAPeerThatReplays() throws IOException {
        Path snapshot = dir.resolveSibling("snapshot");
        try (var peer = TestReplica.from(checkpoint, dir.resolveSibling("replaying"), SHARD)) {
            peer.replay(log);
            StateFiles.verifyPosition(snapshot, peer.state.checkpoint(snapshot));
            peer.folder.stamp(snapshot, peer.folder.lineage());
        }
        return snapshot;
    }

    private void assertConvertsAfterARestart() throws IOException {
        try (var replica = new TestReplica(dir, SHARD, TestReplica.ROOM)) {
            assertThat(replica.convert(log).contents()).isEqualTo(undisturbed);
            assertThat(scratch("")).doesNotExist();
            assertThat(TestReplica.filesIn(dir.resolve("state/db"), ".journal")).isEmpty();
        }
    }

    private Path scratch(String part) {
        return dir.resolve("state/converting").resolve(part);
    }
}
