package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.table.DamageException;
import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.Failures;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.WriteBuffer;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB opens an older version, and reports nothing, if its MANIFEST seems to end in a torn write. */
class StoredPositionTest {
    private static final int FLUSHES = 3;

    @TempDir
    Path root;

    @Test
    void noDamageToAManifestPassesForTheStateThatWasSaved() throws IOException {
        Path checkpoint = root.resolve("checkpoint-" + FLUSHES);
        try (Replica replica = new Replica(root.resolve("state"), 0, 1)) {
            for (int n = 1; n <= FLUSHES; n++) {
                replica.decide(transfer("shopper:payer", "k" + n, "merchant:payee", 1));
                replica.state().checkpoint(root.resolve("checkpoint-" + n));
            }
        }
        StateFiles.verifyPosition(checkpoint, FLUSHES);
        assertThatThrownBy(() -> StateFiles.verifyPosition(checkpoint, FLUSHES - 1))
                .matches(Failures::isDamage);

        Path manifest = manifestOf(checkpoint);
        byte[] sound = Files.readAllBytes(manifest);
        int olderVersions = 0;
        for (int at = 0; at < sound.length; at++) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 0x10;
            for (byte[] damaged : new byte[][] {flipped, Arrays.copyOf(sound, at)}) {
                Files.write(manifest, damaged);
                try {
                    StateFiles.verifyPosition(checkpoint, FLUSHES);
                } catch (IOException e) {
                    assertThat(e).as("byte %s", at).matches(Failures::isDamage);
                    olderVersions += e instanceof DamageException ? 1 : 0;
                    continue;
                }
                try (Database database = Database.openReadOnly(checkpoint, Replica.ROOMY)) {
                    assertThat(database.get(StorageKeys.SHARD)).isNotNull();
                    assertThat(database.files()).as("byte %s", at).hasSize(FLUSHES);
                }
            }
        }
        assertThat(olderVersions).as("cases that RocksDB did not notice").isPositive();
    }

    /** As after a full disk. What is in memory would go on as if the forgotten flush were still there. */
    @Test
    void aDatabaseThatComesBackOlderIsDamagedAndKeepsItsTables() throws IOException {
        try (Database database = Database.open(root, Replica.ROOMY)) {
            flush(database, 1);
            flush(database, 2);
            database.reopen(1);
            long lengthOfNextRecord = Files.size(manifestOf(root)) + 5;
            flush(database, 3);
            byte[] manifest = Files.readAllBytes(manifestOf(root));
            manifest[(int) lengthOfNextRecord] ^= 0x10;
            Files.write(manifestOf(root), manifest);

            assertThatThrownBy(() -> database.reopen(3))
                    .hasMessageContaining("through entry 2, and not through 3")
                    .matches(Failures::isDamage);
            assertThat(database.files()).hasSize(3).allMatch(Files::exists);
        }
    }

    private static void flush(Database database, long index) throws IOException {
        WriteBuffer writes = new WriteBuffer(Arena.ofAuto());
        writes.put(
                StorageKeys.SHARD,
                GroupRecord.newBuilder().setAppliedIndex(index).build().toByteArray());
        database.add(writes);
    }

    private static Path manifestOf(Path folder) throws IOException {
        return folder.resolve(Files.readString(folder.resolve("CURRENT")).strip());
    }
}
