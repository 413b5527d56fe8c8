package dev.tallowpay.cluster.cut;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Privacy;
import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backup on disk, locked while this is open. Its list of contents is replaced last and in one step, so the folder holds
 * the old backup until it holds all of the new one. No file in it is ever changed in place.
 */
final class BackupFolder implements AutoCloseable {
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    /** Names the cluster, and is what commands lock. */
    private static final String OWNER = "backup-of";

    private static final String CONTENTS = "backup.json";

    /** Takes the place of {@link #CONTENTS} where that lists an earlier release's backup, the only way back to that release. */
    private static final String CONTENTS_SINCE_UPGRADE = "backup-2.json";

    private final Path dir;
    private final FileChannel lock;

    private BackupFolder(Path dir, FileChannel lock, boolean shared) throws IOException {
        this.dir = dir;
        this.lock = lock;
        // Generations made with hard links share the file, so each locks a byte of its own.
        long own = (Long) Files.getAttribute(dir, "unix:ino") & (Long.MAX_VALUE >> 1);
        if (lock.tryLock(own, 1, shared) == null) {
            lock.close();
            throw new IOException("another backup or restore is using " + dir);
        }
    }

    /** Refuses to write over anything but a backup of the same cluster. */
    static BackupFolder forWriting(Path dir, String cluster) throws IOException {
        Path owner = dir.resolve(OWNER);
        if (!Files.exists(owner) && holdsOtherThings(dir)) {
            throw new InputException(dir + " is neither empty nor a backup");
        }
        Folders.create(dir);
        Privacy.close(dir);
        String recorded = Files.exists(owner) ? Files.readString(owner).strip() : "";
        if (!recorded.isEmpty() && !recorded.equals(cluster)) {
            throw new InputException(
                    dir
                            + " holds the backup of another cluster, and a restored cluster counts as another; give a new folder");
        }
        // Closing any other descriptor of the file would end the lock, so it is written through this one.
        BackupFolder folder = new BackupFolder(dir, FileChannel.open(owner, CREATE, WRITE), false);
        if (recorded.isEmpty()) {
            folder.lock.write(UTF_8.encode(cluster + "\n"));
            folder.lock.force(true);
            Privacy.close(owner);
        }
        Folders.create(folder.blobs().dir());
        return folder;
    }

    static BackupFolder forReading(Path dir) throws IOException {
        requireFinished(dir);
        return new BackupFolder(dir, FileChannel.open(dir.resolve(OWNER), READ), true);
    }

    FileTime committedAt() throws IOException {
        return Files.getLastModifiedTime(newestList(dir));
    }

    Blobs blobs() {
        return new Blobs(dir.resolve("blobs"));
    }

    Contents contents() throws IOException {
        return contentsOf(dir);
    }

    /** The list is replaced in one step, so reading it needs no lock. */
    static Contents contentsOf(Path dir) throws IOException {
        return read(newestList(dir));
    }

    /** After a way back, the earlier release writes its own list, and deletes the blobs of the other. */
    private static Path newestList(Path dir) throws IOException {
        Path since = dir.resolve(CONTENTS_SINCE_UPGRADE);
        return Files.notExists(since) || isLater(dir.resolve(CONTENTS), since) ? dir.resolve(CONTENTS) : since;
    }

    private static boolean isLater(Path list, Path other) throws IOException {
        try {
            return Instant.parse(read(list).began())
                    .isAfter(Instant.parse(read(other).began()));
        } catch (NoSuchFileException | DamagedListException unknown) {
            return false;
        }
    }

    private static Contents read(Path file) throws IOException {
        try {
            JsonNode sealed = JSON.readTree(Files.readAllBytes(file));
            JsonNode contents = sealed.path("contents");
            if (!sealed.path("sha256").asText().equals(checksum(contents))) {
                throw new DamagedListException(file, "its checksum does not match", null);
            }
            if (contents.path("version").asInt() > Contents.VERSION) {
                throw new InputException(file + " was made by a later release");
            }
            return JSON.treeToValue(contents, Contents.class);
        } catch (JacksonException e) {
            throw new DamagedListException(file, e.getOriginalMessage(), e);
        }
    }

    /** Makes this the backup, and deletes the blobs that only the one before needed. */
    void commit(Contents contents) throws IOException {
        JsonNode tree = JSON.valueToTree(contents);
        JsonNode sealed = JSON.createObjectNode().put("sha256", checksum(tree)).set("contents", tree);
        Folders.sync(blobs().dir());
        Path list = beforeUpgrade().isPresent() ? dir.resolve(CONTENTS_SINCE_UPGRADE) : newestList(dir);
        Folders.replace(list, (sealed.toPrettyString() + "\n").getBytes(UTF_8));
        Privacy.close(list);
        keepOnly(contents.allFiles(), Set.of());
    }

    /**
     * Deletes what unfinished backups have fetched, except from these origins. If the list of contents cannot be read,
     * nothing says which blobs those are, and all stay.
     */
    void freeUnfinished(Set<String> origins) throws IOException {
        List<Contents.Item> needed;
        try {
            needed = contents().allFiles();
        } catch (NoSuchFileException none) {
            needed = List.of();
        } catch (IOException damaged) {
            return;
        }
        // A power cut must not bring back an earlier list.
        Folders.sync(dir);
        keepOnly(needed, origins);
    }

    private void keepOnly(List<Contents.Item> newest, Set<String> origins) throws IOException {
        List<Contents.Item> needed = new ArrayList<>(newest);
        beforeUpgrade().ifPresent(old -> needed.addAll(old.allFiles()));
        blobs().keepOnly(needed, origins);
    }

    /** The backup of a release without a control group, if the folder has one that could be restored. */
    private Optional<Contents> beforeUpgrade() throws IOException {
        try {
            return Optional.of(read(dir.resolve(CONTENTS)))
                    .filter(old -> old.cluster().state() == null);
        } catch (NoSuchFileException | DamagedListException useless) {
            return Optional.empty();
        }
    }

    /** Unlike a failure to read the list, this does not pass. */
    private static final class DamagedListException extends IOException {
        private static final long serialVersionUID = 1L;

        DamagedListException(Path list, String how, @Nullable Throwable cause) {
            super(list + " is damaged: " + how, cause);
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private static void requireFinished(Path dir) throws IOException {
        if (!Files.exists(dir.resolve(OWNER)) || !Files.exists(newestList(dir))) {
            throw new InputException(dir + " holds no finished backup");
        }
    }

    private static String checksum(JsonNode contents) {
        return Sha256.of(contents.toString().getBytes(UTF_8));
    }

    private static boolean holdsOtherThings(Path dir) throws IOException {
        if (!Files.isDirectory(dir)) {
            return Files.exists(dir);
        }
        try (Stream<Path> entries = Files.list(dir)) {
            return entries.anyMatch(entry -> !entry.endsWith("lost+found"));
        }
    }
}
