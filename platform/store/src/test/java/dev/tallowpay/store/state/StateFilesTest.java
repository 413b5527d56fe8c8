package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateFilesTest {
    @TempDir
    Path root;

    @Test
    void aMissingListingIsDamageAndNoFileIsDeletedForIt() throws IOException {
        for (String listing : new String[] {"CURRENT", "MANIFEST-000005"}) {
            Path state = journalOf(listing, 1).resolveSibling(".");
            Files.delete(state.resolve(listing));
            // RocksDB refuses to begin anew beside a write-ahead log, but ours is empty and may have been left out.
            Files.delete(Mishaps.largest(state, ".log"));

            for (int start = 0; start < 2; start++) {
                assertThatThrownBy(() -> new Replica(root.resolve(listing), 0, 1))
                        .matches(StateFiles::isDamage);
            }
            assertThat(state).isDirectoryContaining("glob:**.sst");
        }
    }

    @Test
    void aFlippedBitIsFoundAnywhereInATable() throws IOException {
        try (Database database = Database.open(root, Replica.ROOMY)) {
            WriteBuffer writes = new WriteBuffer(Arena.ofAuto());
            for (int n = 0; n < 40; n++) {
                writes.put(StorageKeys.onceKey(StorageKeys.owner("o" + n), "k"), new byte[1]);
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
                    .matches(StateFiles::isDamage);
        }
    }

    @Test
    void aFolderThatIsInUseIsNotDamaged() throws IOException {
        try (var _ = new Replica(root, 0, 1)) {
            assertThatThrownBy(() -> new Replica(root, 0, 1)).matches(e -> !StateFiles.isDamage(e));
        }
    }

    /** A folder can be opened, but not read. */
    @Test
    void aFileThatCannotBeReadIsDamaged() throws IOException {
        for (String name : new String[] {"0000000000000000-0.journal", "keys-0.run"}) {
            Path unreadable = Files.createDirectory(root.resolve(name));
            assertThatThrownBy(() -> StateFiles.verify(unreadable, 100)).matches(StateFiles::isDamage);
        }
    }

    @Test
    void aJournalIsMendedOnlyWithFramesThatAreWholeHereAndOfTheSameJournal() throws IOException {
        Path own = journalOf("own", 1);
        byte[] sound = Files.readAllBytes(own);
        Path copy = journalOf("peer", 1);
        Mishaps.flipABit(own, 0.2);
        Mishaps.flipABit(copy, 0.5);
        Mishaps.flipABit(copy, 0.999);

        StateFiles.verifyOrMend(copy, root.resolve("own"));
        assertThat(copy).hasBinaryContent(sound);

        Mishaps.flipABit(copy, 0.2);
        assertThatThrownBy(() -> StateFiles.verifyOrMend(copy, root.resolve("own")))
                .hasMessageContaining("not here");

        assertThat(journalOf("another", 2)).exists();
        assertThatThrownBy(() -> StateFiles.verifyOrMend(copy, root.resolve("another")))
                .hasMessageContaining("is another");
    }

    @Test
    void anIndexRefusesAPositionThatItCannotHold() throws IOException {
        ByteBuffer block = ByteBuffer.allocate(IndexBlock.BYTES);
        long last = (1L << 44) - 1;

        IndexBlock.put(block, 0, 6, last);

        assertThat(IndexBlock.position(block, 0)).isEqualTo(last);
        assertThat(IndexBlock.hash(block, 0)).isEqualTo(6);
        assertThatThrownBy(() -> IndexBlock.put(block, 0, 6, last + 1)).hasMessageContaining("16 TiB");
    }

    private Path journalOf(String name, long amount) throws IOException {
        try (Replica replica = new Replica(root.resolve(name), 0, 1)) {
            for (int n = 0; n < 2_000; n++) {
                replica.decide(transfer("payer", once("k" + n), "payee", amount));
            }
        }
        return Mishaps.largest(root.resolve(name).resolve("db"), JournalFiles.SUFFIX);
    }
}
