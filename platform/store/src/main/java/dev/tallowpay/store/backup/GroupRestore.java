package dev.tallowpay.store.backup;

import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.history.HistoryFiles;
import dev.tallowpay.store.replica.Entries;
import dev.tallowpay.store.state.SavedState;
import dev.tallowpay.store.table.StorageException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Makes one group's state at a cut, from a base and the log after it. It only reads the archive. */
public final class GroupRestore {
    private final GroupObjects objects;
    private final BaseName base;
    private final List<ChunkName> chunks;
    private final long cutMs;
    private final int foundingGroups;

    GroupRestore(GroupObjects objects, BaseName base, List<ChunkName> chunks, long cutMs, int foundingGroups) {
        this.objects = objects;
        this.base = base;
        this.chunks = chunks;
        this.cutMs = cutMs;
        this.foundingGroups = foundingGroups;
    }

    /**
     * Fills an empty folder with a checkpoint, and returns the index of its last entry.
     *
     * @param withHistory also fetch the segments that had left the group's disks
     */
    public long into(Path folder, boolean withHistory) throws IOException {
        Path root = folder.resolve("replaying");
        Path checkpoint = root.resolve("checkpoint");
        long index;
        try (LogReplay replay = new LogReplay(objects, base, foundingGroups, root)) {
            if (!replay.until(chunks, batch -> Entries.timeAfter(0, batch) > cutMs)) {
                throw new DamagedArchiveException("the log of store group " + objects.group() + " ends before the cut");
            }
            index = replay.checkpoint(checkpoint);
        } catch (StorageException e) {
            throw new IOException(e.getMessage(), e);
        }
        if (withHistory) {
            fetchHistory(checkpoint);
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(checkpoint)) {
            for (Path file : files) {
                Folders.sync(Files.createLink(folder.resolve(file.getFileName()), file));
            }
        }
        Folders.delete(root);
        return index;
    }

    private void fetchHistory(Path checkpoint) throws IOException {
        String history;
        try (SavedState saved = SavedState.open(checkpoint, objects.group(), foundingGroups)) {
            history = saved.historyName();
        }
        for (Map.Entry<String, ObjectRef> segment :
                HistoryFiles.detachFromArchive(checkpoint, history).entrySet()) {
            ObjectRef object = segment.getValue();
            Files.write(
                    checkpoint.resolve(segment.getKey()),
                    objects.readSegment(
                            object,
                            0,
                            (int) object.getBytes(),
                            bytes -> Arrays.equals(
                                    Sha256.digest().digest(bytes),
                                    object.getSha256().toByteArray())));
        }
    }
}
