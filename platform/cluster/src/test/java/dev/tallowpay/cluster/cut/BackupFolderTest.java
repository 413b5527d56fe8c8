package dev.tallowpay.cluster.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.seed.Blueprint;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFolderTest {
    @Test
    void whatAKilledBackupLeftIsFreedUnlessTheNextNeedsItOrTheListIsDamaged(@TempDir Path dir) throws IOException {
        try (BackupFolder folder = BackupFolder.forWriting(dir, "c")) {
            Blobs blobs = folder.blobs();
            String needed = blobs.finish(blobs.draft("aa"), "aa");
            blobs.finish(blobs.draft("bb"), "bb");
            blobs.draft("cc");

            Files.writeString(dir.resolve("backup.json"), "{");
            folder.freeUnfinished(Set.of());
            assertThat(blobs.dir().toFile().list()).hasSize(3);

            Files.delete(dir.resolve("backup.json"));
            folder.freeUnfinished(Set.of("aa", "cc"));
            assertThat(blobs.dir().toFile().list()).containsExactly(needed);
        }
    }

    @Test
    void anEarlierReleasesBackupStaysUntilItsListIsDeleted(@TempDir Path dir) throws IOException {
        Path list = dir.resolve("backup.json");
        try (BackupFolder folder = BackupFolder.forWriting(dir, "c")) {
            String old = commit(folder, "aa", null);
            String oldList = Files.readString(list);

            commit(folder, "bb", "state");
            String newest = commit(folder, "cc", "state");
            folder.freeUnfinished(Set.of());

            assertThat(list).hasContent(oldList);
            assertThat(folder.contents().cut()).isEqualTo("cc");
            assertThat(folder.blobs().dir().toFile().list()).containsExactlyInAnyOrder(old, newest);

            Files.delete(list);
            newest = commit(folder, "dd", "state");
            assertThat(folder.blobs().dir().toFile().list()).containsExactly(newest);
        }
        try (BackupFolder folder = BackupFolder.forReading(dir)) {
            assertThat(folder.contents().cut()).isEqualTo("dd");
        }
    }

    @Test
    void aLaterBackupByTheEarlierReleaseCountsUntilTheNextOfThisOne(@TempDir Path dir) throws IOException {
        try (BackupFolder folder = BackupFolder.forWriting(dir.resolve("b"), "c");
                BackupFolder later = BackupFolder.forWriting(dir.resolve("later"), "c")) {
            commit(folder, "aa", null);
            commit(folder, "bb", "state");
            commit(later, "cc", null);
            Files.write(dir.resolve("b/backup.json"), Files.readAllBytes(dir.resolve("later/backup.json")));

            assertThat(folder.contents().cut()).isEqualTo("cc");
            commit(folder, "dd", "state");
            assertThat(folder.contents().cut()).isEqualTo("dd");
        }
    }

    /** Returns its one blob. */
    private static String commit(BackupFolder folder, String cut, @Nullable String state) throws IOException {
        String blob = folder.blobs().finish(folder.blobs().draft(cut), cut);
        folder.commit(new Contents(
                state == null ? 1 : Contents.VERSION,
                cut,
                Instant.ofEpochSecond(HexFormat.fromHexDigits(cut)).toString(),
                null,
                new Blueprint("", 1, 0, Map.of(), null, state),
                List.of(new Contents.Shard(0, "store-0", 1, List.of(new Contents.Item("file", 0, blob))))));
        return blob;
    }

    @Test
    void aGenerationMadeWithHardLinksIsLockedByItself(@TempDir Path dir) throws IOException {
        Path latest = dir.resolve("latest");
        Path monday = Files.createDirectory(dir.resolve("monday"));
        try (BackupFolder _ = BackupFolder.forWriting(latest, "c")) {
            Files.createLink(monday.resolve("backup-of"), latest.resolve("backup-of"));

            try (BackupFolder generation = BackupFolder.forWriting(monday, "c")) {
                assertThat(generation.blobs().dir()).startsWith(monday);
            }
            assertThatThrownBy(() -> BackupFolder.forWriting(latest, "c"))
                    .isInstanceOf(OverlappingFileLockException.class);
        }
    }
}
