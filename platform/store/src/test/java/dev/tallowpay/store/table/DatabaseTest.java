package dev.tallowpay.store.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.state.Replica;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The work that goes on behind the flushes. */
class DatabaseTest {
    @TempDir
    Path folder;

    private final WriteBuffer writes = new WriteBuffer(Arena.ofAuto());

    @Test
    void mergesKeepTheFilesFewAndTheLatestWriteOfEachKey() throws IOException {
        Random random = new Random(1);
        List<byte[]> keys = keys("k", 2_000);
        byte[][] latest = new byte[keys.size()][];
        try (Database database = Database.open(folder, Replica.ROOMY)) {
            for (int flush = 0; flush < 200; flush++) {
                for (int i = 0; i < 100; i++) {
                    int number = random.nextInt(keys.size());
                    latest[number] = random.nextInt(4) == 0 ? null : new byte[random.nextInt(2_000)];
                    writes.put(keys.get(number), latest[number]);
                }
                flush(database);
            }
            flushUntil(database, () -> tableFiles().size() < 25);

            assertHolds(database, keys, latest);
        }
    }

    /** Flushes come much faster than merges may write, so several are under way at each checkpoint and each close. */
    @Test
    void mergesThatAreUnderWayOrCutOffLoseNoWriteAndBringNoDeletedKeyBack() throws IOException {
        Random random = new Random(2);
        List<byte[]> keys = keys("k", 4_000);
        byte[][] latest = new byte[keys.size()][];
        for (int life = 0; life < 8; life++) {
            Path checkpoint = folder.resolve("checkpoint-" + life);
            try (Database database = Database.open(folder.resolve("live"), Replica.ROOMY)) {
                assertHolds(database, keys, latest);
                for (int flush = 0; flush < 40; flush++) {
                    for (int i = 1 << random.nextInt(10); i > 0; i--) {
                        int number = random.nextInt(keys.size());
                        latest[number] = random.nextInt(3) == 0 ? null : new byte[random.nextInt(4_000)];
                        writes.put(keys.get(number), latest[number]);
                    }
                    writes.put(StorageKeys.SHARD, new byte[1]);
                    flush(database);
                }
                database.checkpoint(checkpoint);
                assertHolds(database, keys, latest);
            }
            try (Database copy = Database.open(checkpoint, Replica.ROOMY)) {
                assertHolds(copy, keys, latest);
            }
        }
    }

    /** Deletion shortens a file step by step, and a checkpoint's files are links to the same ones. */
    @Test
    void mergedFilesAreDeletedButACheckpointOfThemStaysWhole(@TempDir Path elsewhere) throws IOException {
        List<byte[]> keys = keys("k", 1_000);
        Path checkpoint = elsewhere.resolve("checkpoint");
        try (Database database = Database.open(folder, Replica.ROOMY)) {
            for (int flush = 1; flush <= 10; flush++) {
                for (byte[] key : keys) {
                    writes.put(key, new byte[5_000 + flush]);
                }
                flush(database);
                if (flush == 3) {
                    database.checkpoint(checkpoint);
                }
            }
            flushUntil(
                    database,
                    () -> tableFiles().stream().mapToLong(File::length).sum() < 25_000_000);
        }
        try (Database copy = Database.open(checkpoint, Replica.ROOMY)) {
            assertThat(keys).allSatisfy(key -> assertThat(copy.get(key)).hasSize(5_003));
        }
    }

    @Test
    void aListedTableThatRocksDbDeletedIsPutBackButNeverInAnothersPlace() throws IOException {
        List<byte[]> keys = keys("k", 1);
        try (Database database = Database.open(folder, Replica.ROOMY)) {
            for (byte value = 1; value <= 2; value++) {
                writes.put(keys.getFirst(), new byte[] {value});
                flush(database);
            }
        }
        List<Path> tables = tableFiles().stream().map(File::toPath).sorted().toList();
        Files.move(tables.getLast(), folder.resolve("flush.partial"));

        try (Database database = Database.open(folder, Replica.ROOMY)) {
            assertHolds(database, keys, new byte[][] {{2}});
        }

        assertThat(Files.size(tables.getFirst())).isEqualTo(Files.size(tables.getLast()));
        Files.delete(tables.getFirst());
        assertThatThrownBy(() -> Database.open(folder, Replica.ROOMY)).matches(Failures::isDamage);
        assertThat(tables.getFirst()).doesNotExist();
    }

    private static void assertHolds(Database database, List<byte[]> keys, byte[][] values) {
        assertThat(IntStream.range(0, keys.size()).filter(i -> !Arrays.equals(database.get(keys.get(i)), values[i])))
                .isEmpty();
    }

    private void flush(Database database) throws IOException {
        database.add(writes);
        writes.clear();
    }

    /** Only a flush starts a merge, and files that were being read as their merge ended go after the next. */
    private void flushUntil(Database database, Callable<Boolean> condition) {
        await().atMost(Duration.ofMinutes(1)).until(() -> {
            writes.put(StorageKeys.SHARD, null);
            flush(database);
            return condition.call();
        });
    }

    /** With those that await deletion. */
    private List<File> tableFiles() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(Path::toFile)
                    .filter(file -> file.getName().contains(".sst"))
                    .toList();
        }
    }

    private static List<byte[]> keys(String name, int owners) {
        return IntStream.range(0, owners)
                .mapToObj(owner -> StorageKeys.row(StorageKeys.owner("o" + owner), RowKind.EXPIRING_KEY, Span.of(name)))
                .toList();
    }
}
