package dev.tallowpay.store.backup;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.history.HistoryFiles;
import dev.tallowpay.store.state.Entries;
import dev.tallowpay.store.state.LogEntry;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.SavedState;
import dev.tallowpay.store.table.StorageException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** Makes one group's state at a cut, from a base and the log after it. It only reads the archive. */
public final class GroupRestore {
    /** Stands for whatever the group did after its log in the archive ends. No real epoch is likely to have this number. */
    private static final Mark NEVER_SENT =
            Mark.newBuilder().setEpoch(Long.MIN_VALUE).build();

    private final ArchivedLog log;
    private final GroupObjects objects;
    private final BaseName base;
    private final List<ChunkName> chunks;
    private final long cutMs;
    private final int foundingGroups;
    private final int everFounded;
    private final OptionalInt witness;

    /** @param witness a group that is restored to a later time, if there is one. This one then starts with lost history */
    GroupRestore(
            ArchivedLog log,
            BaseName base,
            List<ChunkName> chunks,
            long cutMs,
            ClusterState view,
            OptionalInt witness) {
        this.log = log;
        this.witness = witness;
        objects = log.objects();
        this.base = base;
        this.chunks = chunks;
        this.cutMs = cutMs;
        foundingGroups = view.getFoundingGroups();
        everFounded = Math.max(foundingGroups, view.getNextGroup());
    }

    /**
     * Fills an empty folder with a checkpoint, and returns the index of its last entry. The history that had left the
     * group's disks stays in the archive, until {@link #fetchHistory}.
     */
    public long into(Path folder) throws IOException {
        Path root = folder.resolve("replaying");
        for (BaseName from = base; ; ) {
            LogReplay replay;
            try {
                replay = new LogReplay(log, from, foundingGroups, root);
            } catch (DamagedArchiveException damage) {
                from = log.baseBefore(from).filter(_ -> !chunks.isEmpty()).orElseThrow(() -> damage);
                Folders.delete(root);
                continue;
            }
            return finish(replay, from, root, folder);
        }
    }

    /** An earlier base, with more of the log, stands in for one that is damaged. */
    private List<ChunkName> chunksFrom(BaseName from) throws IOException {
        return from.equals(base) ? chunks : log.chunksTo(new ArchivedLog.Reach(cutMs, chunks.getLast(), from));
    }

    private long finish(LogReplay replay, BaseName from, Path root, Path folder) throws IOException {
        Path checkpoint = root.resolve("checkpoint");
        long index;
        try (replay) {
            if (!base.timeline().equals(BaseName.STAND_IN)
                    && !replay.until(chunksFrom(from), batch -> Entries.timeAfter(0, batch) > cutMs)) {
                throw new DamagedArchiveException("the log of store group " + objects.group() + " ends before the cut");
            }
            requireKnownHolders(replay.state().parts().holdings.placement());
            witness.ifPresent(other -> tellOfLoss(replay.state(), other));
            index = replay.checkpoint(checkpoint);
        } catch (StorageException e) {
            throw new IOException(e.getMessage(), e);
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(checkpoint)) {
            for (Path file : files) {
                Folders.sync(Files.createLink(folder.resolve(file.getFileName()), file));
            }
        }
        Folders.delete(root);
        return index;
    }

    /** The cut's groups are those of the control group's view, which may itself have gone back. */
    private void requireKnownHolders(Placement placement) throws IOException {
        if (placement.shards() > everFounded) {
            throw new IOException(
                    "this cut lacks store group %s, which has slots: the control group had gone back to before that group was added. Give --to a time before it went back"
                            .formatted(placement.shards() - 1));
        }
    }

    /** The other group may have used a reservation that this one lacks, and no comparison of their credits would show that. */
    private void tellOfLoss(RocksStateMachine state, int other) {
        Parcel.Builder parcel = Parcel.newBuilder().setSource(other).setDestination(objects.group());
        parcel.getRecollectionBuilder().addReceived(NEVER_SENT.toBuilder().setSequence(cutMs));
        Request request = Request.newBuilder()
                .setCommand(Command.newBuilder().setDeliver(Deliver.newBuilder().addParcels(parcel)))
                .build();
        state.apply(
                new LogEntry(
                        state.appliedIndex() + 1,
                        state.appliedTerm(),
                        state.appliedTimeMillis(),
                        state.timeMs(),
                        List.of(request.toByteArray())),
                false);
    }

    /**
     * Makes a checkpoint one that needs no archive.
     *
     * @param downloads a folder on the same file system. Segments are named by their contents, so what any earlier try has
     *     left there whole is not fetched again
     */
    public void fetchHistory(Path checkpoint, Path downloads) throws IOException {
        String history;
        try (SavedState saved = SavedState.open(checkpoint, objects.group(), foundingGroups)) {
            history = saved.historyName();
        }
        Map<String, ObjectRef> segments = HistoryFiles.detachFromArchive(checkpoint, history);
        Files.createDirectories(downloads);
        List<Map.Entry<String, ObjectRef>> lacking = segments.entrySet().stream()
                .filter(segment -> !HistoryFiles.isWhole(downloads.resolve(segment.getKey())))
                .toList();
        try (var ahead =
                new ReadAhead<>(lacking.stream().map(Map.Entry::getValue).toList(), this::readWithin)) {
            for (Map.Entry<String, ObjectRef> segment : lacking) {
                Files.write(downloads.resolve(segment.getKey()), ahead.next());
            }
        }
        for (String name : segments.keySet()) {
            Folders.sync(Files.createLink(checkpoint.resolve(name), downloads.resolve(name)));
        }
    }

    private Optional<byte[]> readWithin(ObjectRef segment, int mostBytes) throws IOException {
        if (segment.getBytes() > mostBytes) {
            return Optional.empty();
        }
        return Optional.of(objects.readSegment(
                segment,
                0,
                (int) segment.getBytes(),
                bytes -> Arrays.equals(
                        Sha256.digest().digest(bytes), segment.getSha256().toByteArray())));
    }
}
