package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.addToCart;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.files.Folders;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.StorageException;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.WriteBuffer;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryTest {
    @TempDir
    Path root;

    /** Copying the folder of an idle, open database leaves what a crash would. */
    @Test
    void aCrashLeavesWholeEntriesUpToTheDurableIndex() throws IOException {
        try (Replica replica = open("live")) {
            credit(replica, 3000);
            replica.state().checkpoint(root.resolve("only-to-flush"));
            credit(replica, 3000);
            assertThat(replica.state().maintain()).isTrue();
            assertThat(replica.state().durableIndex())
                    .as("buffers do not count")
                    .isEqualTo(3000);
            Folders.copy(root.resolve("live"), root.resolve("crashed"));
        }
        try (Replica crashed = open("crashed")) {
            assertThat(crashed.state().appliedIndex()).isEqualTo(3000);
            assertThat(crashed.state().appliedTerm()).isEqualTo(1);
            assertThat(crashed.balance("merchant:all")).isEqualTo(3000);
            assertThat(crashed.decide(lookUpKey("shopper:3000", "k"))).isEqualTo(Outcome.APPLIED);
            assertThat(crashed.references("merchant:all")).hasSize(3000);
            assertThat(crashed.decide(lookUpKey("shopper:3001", "k"))).isEqualTo(Outcome.OPEN);
        }
    }

    /** A later one may meet the flush of the one before. */
    @Test
    void aCheckpointThatIsWrittenWhileApplyingGoesOnHoldsExactlyItsEntry() throws IOException {
        List<CompletableFuture<Long>> indexes = new ArrayList<>();
        try (Replica replica = open("live")) {
            for (int entries : List.of(3000, 1, 200, 1)) {
                credit(replica, entries);
                Path copy = Files.createDirectory(root.resolve("copy" + indexes.size()));
                indexes.add(replica.state().checkpointSoon(copy.resolve("db")));
            }
            credit(replica, 100);
        }

        assertThat(indexes.stream().map(CompletableFuture::join)).containsExactly(3000L, 3001L, 3201L, 3202L);
        for (int i = 0; i < indexes.size(); i++) {
            try (Replica copy = open("copy" + i)) {
                long index = indexes.get(i).join();
                assertThat(copy.state().appliedIndex()).isEqualTo(index);
                assertThat(copy.balance("merchant:all")).isEqualTo(index);
                assertThat(copy.references("merchant:all")).hasSize((int) index);
            }
        }
    }

    @Test
    void replicasThatApplyTheSameEntriesDoNotFlushAtTheSameOne() throws IOException {
        Set<Long> firstFlushes = new HashSet<>();
        for (int i = 0; i < 4; i++) {
            try (Replica replica = new Replica(root.resolve("replica" + i), 0, 1, MemoryBudget.forHeap(16 << 20))) {
                while (replica.state().durableIndex() == 0) {
                    credit(replica, 1);
                }
                firstFlushes.add(replica.state().durableIndex());
            }
        }
        assertThat(firstFlushes).hasSizeGreaterThan(1);
    }

    @Test
    void aRestoreThatCrashedAfterItsFirstRenameIsFinishedOnOpening() throws IOException {
        try (Replica leader = open("leader");
                Replica behind = open("behind")) {
            credit(leader, 7);
            credit(behind, 2);
            leader.state().checkpoint(root.resolve("checkpoint"));
        }
        new StateFolder(root.resolve("behind")).replaceWith(root.resolve("checkpoint"));
        Files.delete(root.resolve("behind/db/CURRENT"));
        try (Replica behind = open("behind")) {
            assertThat(behind.balance("merchant:all")).isEqualTo(7);
        }
    }

    @Test
    void aBadCheckpointIsRefusedAndTheStateKept() throws IOException {
        try (Replica replica = open("live");
                Replica other = new Replica(root.resolve("other"), 1, 2)) {
            credit(replica, 2);
            other.applyEntry(List.of());
            other.state().checkpoint(root.resolve("foreign"));

            assertThatThrownBy(() -> replica.state().restore(root.resolve("foreign"), () -> false))
                    .hasMessageContaining("shard 1 of 2");
            assertThatThrownBy(() -> replica.state().restore(Files.createDirectory(root.resolve("empty")), () -> false))
                    .hasMessageContaining("not a checkpoint");
            assertThat(replica.balance("merchant:all")).isEqualTo(2);
        }
    }

    @Test
    void dataOfAnotherTopologyOrFormatIsNotOpened() throws IOException {
        try (Replica replica = open("live")) {
            credit(replica, 1);
        }
        assertThatThrownBy(() -> new Replica(root.resolve("live"), 0, 2)).hasMessageContaining("shard 0 of 1");

        try (Database database = Database.open(root.resolve("live/db"), Replica.ROOMY)) {
            WriteBuffer writes = new WriteBuffer(Arena.ofAuto());
            writes.put(
                    StorageKeys.SHARD,
                    GroupRecord.newBuilder()
                            .setFormat(KnownCommands.NEWEST_FORMAT + 1)
                            .build()
                            .toByteArray());
            database.add(writes);
        }
        assertThatThrownBy(() -> open("live")).hasMessageContaining("format " + (KnownCommands.NEWEST_FORMAT + 1));
    }

    @Test
    void aFlippedBitOnDiskIsAnErrorAndNeverAnAnswer() throws IOException {
        try (Replica replica = open("live")) {
            credit(replica, 3000);
        }
        try (Stream<Path> files = Files.list(root.resolve("live/db"))) {
            for (Path table :
                    files.filter(file -> file.toString().endsWith(".sst")).toList()) {
                byte[] bytes = Files.readAllBytes(table);
                bytes[bytes.length / 3] ^= 1;
                Files.write(table, bytes);
            }
        }
        try (Replica replica = open("live")) {
            assertThatThrownBy(() -> IntStream.rangeClosed(1, 3000)
                            .forEach(i -> assertThat(replica.decide(lookUpKey("shopper:" + i, "k")))
                                    .isEqualTo(Outcome.APPLIED)))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("checksum");
        }
    }

    private Replica open(String name) throws IOException {
        return new Replica(root.resolve(name), 0, 1);
    }

    private static void credit(Replica replica, int entries) {
        for (int i = 0; i < entries; i++) {
            String owner = "shopper:" + (replica.state().appliedIndex() + 1);
            replica.applyEntry(List.of(addToCart(owner, "k", "tea"), transfer(owner, "paid", "merchant:all", 1)));
        }
    }
}
