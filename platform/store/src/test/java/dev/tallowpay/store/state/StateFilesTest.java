package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.recent.PartFiles;
import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.Failures;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.WriteBuffer;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateFilesTest {
    @TempDir
    Path root;

    @Test
    void aMissingListingIsDamageAndNoFileIsDeletedForIt() throws IOException {
        for (String listing : new String[] {"CURRENT", "MANIFEST-000005"}) {
            Path state = partOf(listing).resolveSibling(".");
            Files.delete(state.resolve(listing));
            // RocksDB refuses to begin anew beside a write-ahead log, but ours is empty and may have been left out.
            Files.delete(Mishaps.largest(state, ".log"));

            for (int start = 0; start < 2; start++) {
                assertThatThrownBy(() -> new Replica(root.resolve(listing), 0, 1))
                        .matches(Failures::isDamage);
            }
            assertThat(state).isDirectoryContaining("glob:**.sst");
        }
    }

    @Test
    void aFlippedBitIsFoundAnywhereInATable() throws IOException {
        try (Database database = Database.open(root, Replica.ROOMY)) {
            WriteBuffer writes = new WriteBuffer(Arena.ofAuto());
            for (int n = 0; n < 40; n++) {
                writes.put(
                        StorageKeys.row(StorageKeys.owner("o" + n), RowKind.EXPIRING_KEY, Span.of("k")), new byte[1]);
            }
            database.add(writes);
        }
        Path table = Mishaps.largest(root, ".sst");
        byte[] sound = Files.readAllBytes(table);
        StateFiles.verify(table);

        for (int at = 0; at < sound.length; at++) {
            byte[] damaged = sound.clone();
            damaged[at] ^= 4;
            Files.write(table, damaged);
            assertThat(catchThrowable(() -> StateFiles.verify(table)))
                    .as("byte %s of %s", at, sound.length)
                    .isNotNull()
                    .matches(Failures::isDamage);
        }
    }

    @Test
    void aFolderThatIsInUseIsNotDamaged() throws IOException {
        try (var _ = new Replica(root, 0, 1)) {
            assertThatThrownBy(() -> new Replica(root, 0, 1)).matches(e -> !Failures.isDamage(e));
        }
    }

    /** A folder can be opened, but not read. */
    @Test
    void aFileThatCannotBeReadIsDamaged() throws IOException {
        Path unreadable = Files.createDirectory(root.resolve("recent-0" + PartFiles.SUFFIX));
        assertThatThrownBy(() -> StateFiles.verify(unreadable)).matches(Failures::isDamage);
    }

    @Test
    void aFlippedBitOrAMissingEndIsFoundInTheOpenSegment() throws IOException {
        Path part = partOf("own");
        byte[] sound = Files.readAllBytes(part);
        StateFiles.verify(part);
        for (double share : List.of(0.0, 0.5, 0.999_999)) {
            Files.write(part, sound);
            Mishaps.flipABit(part, share);
            assertThatThrownBy(() -> StateFiles.verify(part)).matches(Failures::isDamage);
            Files.write(part, Arrays.copyOf(sound, (int) (sound.length * share)));
            assertThatThrownBy(() -> new Replica(root.resolve("own"), 0, 1)).matches(Failures::isDamage);
        }
    }

    private Path partOf(String name) throws IOException {
        try (Replica replica = new Replica(root.resolve(name), 0, 1)) {
            for (int n = 0; n < 2_000; n++) {
                replica.decide(transfer("shopper:payer", "k" + n, "merchant:payee", 1));
            }
        }
        return Mishaps.largest(root.resolve(name).resolve("db"), PartFiles.SUFFIX);
    }
}
