package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.declining;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.transaction;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.state.records.ShardRecord;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** A key that a filter wrongly called new would be charged twice. */
class StoredKeysTest {
    /** So few that their own filters soon pass every key on to the shard's. */
    private static final int OWNERS = 12;

    private static final int KEYS_PER_ENTRY = 20;

    /** A flush every few entries, and so a merge every few dozen. */
    private static final MemoryBudget MEMORY = new MemoryBudget(8 << 10, 0, 1 << 20, 1 << 20);

    private enum Event {
        RESTART,
        KILL,
        OLDER_SNAPSHOT,
        NEWER_SNAPSHOT,
        OLD_RELEASE,
        OLD_RELEASE_AND_KILL
    }

    @Property(tries = 3, seed = "1", shrinking = ShrinkingMode.OFF)
    void everyStoredKeyIsFoundBeforeDuringAndAfterTheFilterIsRebuilt(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        List<Event> events = new ArrayList<>(List.of(Event.values()));
        Collections.shuffle(events, random);
        try (Scratch scratch = Scratch.create();
                Replica replica = open(scratch.resolve("live"))) {
            grow(replica, 400);
            for (Event event : events) {
                Path snapshot = scratch.resolve(event.name());
                switch (event) {
                    case RESTART -> replica.reopen();
                    case KILL -> {
                        replica.close();
                        growElsewhereAndKill(scratch.resolve("live"), random.nextInt(300));
                        replica.reopen();
                    }
                    case OLD_RELEASE, OLD_RELEASE_AND_KILL -> {
                        replica.close();
                        growWithoutHashes(scratch.resolve("live"), random.nextInt(1, 2_000));
                        if (event == Event.OLD_RELEASE_AND_KILL) {
                            growElsewhereAndKill(scratch.resolve("live"), random.nextInt(50));
                        }
                        replica.reopen();
                    }
                    case OLDER_SNAPSHOT -> {
                        replica.state().checkpoint(snapshot);
                        grow(replica, random.nextInt(1, 100));
                        replica.state().restore(snapshot, () -> false);
                    }
                    case NEWER_SNAPSHOT -> {
                        replica.state().checkpoint(scratch.resolve("copy"));
                        try (Replica leader = open(scratch.resolve("leader"))) {
                            leader.state().restore(scratch.resolve("copy"), () -> false);
                            grow(leader, random.nextInt(1, 100));
                            leader.state().checkpoint(snapshot);
                        }
                        replica.state().restore(snapshot, () -> false);
                    }
                }
                checkThroughTheRebuild(replica, random);
                grow(replica, 1);
                replica.reopen();
                // With no entry applied, only stored hashes can fill the filter.
                await().pollInSameThread().atMost(Duration.ofMinutes(1)).until(() -> !searchesForNewKeys(replica));
                assertAllStored(replica);
            }
        }
    }

    /** Grows the state in the given folder until it is killed. */
    public static void main(String[] args) throws IOException {
        try (Replica replica = open(Path.of(args[0]))) {
            grow(replica, 50);
            System.out.println();
            grow(replica, 100_000);
        }
    }

    /** Leaves what release 0.2.0 would: new keys without hashes, and the fields that it does not know as they were. */
    private static void growWithoutHashes(Path folder, int entries) throws IOException {
        ShardRecord before;
        try (Database database = Database.open(folder.resolve("db"), MEMORY)) {
            before = shardRecord(database);
        }
        try (Replica replica = new Replica(folder, 0, 1)) {
            grow(replica, entries);
        }
        try (Database database = Database.open(folder.resolve("db"), MEMORY)) {
            WriteBuffer writes = new WriteBuffer(Arena.ofAuto());
            database.scanKeys(StorageKeys.KEY_HASHES, page -> {
                if (StorageKeys.lastPositionOf(page) > before.getKeyHashes()) {
                    writes.put(page, null);
                }
                return true;
            });
            writes.put(
                    StorageKeys.SHARD,
                    shardRecord(database).toBuilder()
                            .setKeyHashes(before.getKeyHashes())
                            .setKeyHashesWholeAtIndex(before.getKeyHashesWholeAtIndex())
                            .build()
                            .toByteArray());
            database.add(writes);
        }
    }

    private static ShardRecord shardRecord(Database database) throws IOException {
        return ShardRecord.parseFrom(Objects.requireNonNull(database.get(StorageKeys.SHARD)));
    }

    private static void growElsewhereAndKill(Path folder, int afterMillis) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + folder.getParent(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        StoredKeysTest.class.getName(),
                        folder.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(process.getInputStream().read()).as("it got going").isNotNegative();
            Thread.sleep(afterMillis);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** The rebuild is over once new keys are no longer searched for. */
    private static void checkThroughTheRebuild(Replica replica, Random random) {
        await().pollInterval(Duration.ofMillis(1))
                .pollInSameThread()
                .atMost(Duration.ofMinutes(2))
                .until(() -> {
                    grow(replica, 1);
                    random.ints(5_000, 0, storedKeys(replica)).forEach(key -> assertStored(replica, key));
                    return !searchesForNewKeys(replica);
                });
        assertAllStored(replica);
    }

    private static void assertAllStored(Replica replica) {
        IntStream.range(0, storedKeys(replica)).forEach(key -> assertStored(replica, key));
    }

    private static boolean searchesForNewKeys(Replica replica) {
        double before = replica.counter("tallowpay_store_vain_key_searches");
        for (int key = 0; key < 100 * OWNERS; key++) {
            assertThat(replica.decide(lookUpKey(owner(key), "new" + key)).getState())
                    .isEqualTo(Decision.State.OPEN);
        }
        return replica.counter("tallowpay_store_vain_key_searches") > before + 10;
    }

    private static void assertStored(Replica replica, int key) {
        assertThat(replica.decide(lookUpKey(owner(key), "k" + key)).getState())
                .as("key %d of %d", key, storedKeys(replica))
                .isEqualTo(outcome(key));
    }

    private static void grow(Replica replica, int entries) {
        for (int i = 0; i < entries; i++) {
            replica.applyEntry(IntStream.range(storedKeys(replica), storedKeys(replica) + KEYS_PER_ENTRY)
                    .mapToObj(StoredKeysTest::settle)
                    .toList());
            while (!replica.state().maintain()) {
                LockSupport.parkNanos(100_000);
            }
        }
    }

    private static StoreRequest settle(int key) {
        return switch (outcome(key)) {
            case CLOSED -> closeKey(owner(key), "k" + key);
            case DECLINED -> transaction(owner(key), once("k" + key), declining());
            default ->
                key % 7 < 5
                        ? transaction(owner(key), once("k" + key), applying())
                        : transfer(owner(key), once("k" + key), owner(key + 1), 1);
        };
    }

    private static Decision.State outcome(int key) {
        return switch (key % 7) {
            case 0 -> Decision.State.CLOSED;
            case 1 -> Decision.State.DECLINED;
            default -> Decision.State.APPLIED;
        };
    }

    private static int storedKeys(Replica replica) {
        return Math.toIntExact(replica.state().appliedIndex() * KEYS_PER_ENTRY);
    }

    private static String owner(int key) {
        return "o" + key % OWNERS;
    }

    private static Replica open(Path folder) throws IOException {
        return new Replica(folder, 0, 1, MEMORY);
    }
}
