package dev.tallowpay.cluster.cut;

import dev.tallowpay.cluster.seed.Blueprint;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** The cut in a backup's folder, which stays locked until this is closed. */
public final class BackupCut implements SavedCut {
    private final BackupFolder backup;
    private final Contents contents;

    private BackupCut(BackupFolder backup) throws IOException {
        this.backup = backup;
        contents = backup.contents();
    }

    public static BackupCut open(Path folder) throws IOException {
        BackupFolder backup = BackupFolder.forReading(folder);
        try {
            return new BackupCut(backup);
        } catch (IOException | RuntimeException e) {
            backup.close();
            throw e;
        }
    }

    @Override
    public String id() {
        return contents.cut();
    }

    @Override
    public Instant time() {
        return Instant.parse(contents.began());
    }

    @Override
    public Instant datedThrough() {
        return Optional.ofNullable(contents.datedThroughMs())
                .map(Instant::ofEpochMilli)
                .orElseGet(this::time);
    }

    @Override
    public Blueprint blueprint() {
        return contents.cluster();
    }

    @Override
    public Set<Integer> groups() {
        return contents.byGroup().keySet();
    }

    @Override
    public long extract(int group, Path folder, Path downloads) throws IOException {
        for (Contents.Item item : shard(group).files()) {
            backup.blobs().extract(item, folder);
        }
        verifyPosition(group);
        return shard(group).index();
    }

    @Override
    public void verify(int group, Path scratch) throws IOException {
        for (Contents.Item item : shard(group).files()) {
            if (!backup.blobs().intact(item.blob())) {
                throw new IOException("the backup is damaged: " + item.blob() + " does not match its checksum");
            }
        }
        verifyPosition(group);
    }

    @Override
    public void close() throws IOException {
        backup.close();
    }

    /** Checksums show only that the files are as they were fetched, and earlier releases checked no more than that. */
    private void verifyPosition(int group) throws IOException {
        try (Aliases checkpoint = backup.blobs().asCheckpoint(shard(group).files())) {
            try {
                StateFiles.verifyPosition(checkpoint.folder(), shard(group).index());
            } catch (IOException e) {
                throw new IOException(
                        "the backup is damaged in store group %s: %s".formatted(group, e.getMessage()), e);
            }
        }
    }

    private Contents.Shard shard(int group) {
        return Objects.requireNonNull(contents.byGroup().get(group));
    }
}
