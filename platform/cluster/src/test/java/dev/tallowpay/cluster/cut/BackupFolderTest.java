package dev.tallowpay.cluster.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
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
