package dev.tallowpay.store.backup;

import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.raft.wire.Mark;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.BaseCheckpoint;
import dev.tallowpay.store.api.v4.LogChunk;
import dev.tallowpay.store.folder.LineageFile;
import dev.tallowpay.store.format.UnknownFormatException;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.state.Entries;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.StorageException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A group's state that serves nobody, made from a base and the archived log after it. */
final class LogReplay implements AutoCloseable {
    static final MemoryBudget MEMORY = MemoryBudget.forHeap(512 << 20);

    private final ArchivedLog log;
    private final GroupObjects objects;
    private final Path root;
    private final long baseIndex;
    private final RocksStateMachine state;
    private final List<Mark> openings = new ArrayList<>();
    private @Nullable String lastApplied;

    /** The state's files stay in {@code root}, which must hold nothing yet. */
    LogReplay(ArchivedLog log, BaseName base, int foundingGroups, Path root) throws IOException {
        this(log, base, foundingGroups, root, MEMORY);
    }

    LogReplay(ArchivedLog log, BaseName base, int foundingGroups, Path root, MemoryBudget memory) throws IOException {
        this.log = log;
        objects = log.objects();
        this.root = root;
        baseIndex = base.index();
        state = RocksStateMachine.unopened(
                root, new ShardId(objects.group(), new Placement(foundingGroups)), memory, objects::readSegment);
        fetchBase(base, Files.createDirectories(StateFiles.live(root)));
        state.reopen();
    }

    RocksStateMachine state() {
        return state;
    }

    /** Makes a new folder with the state and its lineage, and returns the index of its last entry. */
    long checkpoint(Path folder) throws IOException {
        long index = state.checkpoint(folder);
        LineageFile.extend(StateFiles.live(root), baseIndex, openings, folder);
        return index;
    }

    /** Applies the entries before the first that passes the test. Returns whether there was such an entry. */
    boolean until(List<ChunkName> chunks, Predicate<Batch> stops) throws IOException {
        List<ChunkName> needed = chunks.stream()
                .filter(name -> state.appliedIndex() < name.lastIndex())
                .toList();
        try (var ahead = new ReadAhead<>(needed, objects::readWithin)) {
            for (ChunkName name : needed) {
                Chunk chunk = next(name, ahead);
                while (state.appliedIndex() < name.lastIndex()) {
                    if (until(name, chunk.get(), stops)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private interface Chunk {
        /** It has the next entry to be applied. */
        LogChunk get() throws IOException;
    }

    private Chunk next(ChunkName name, ReadAhead<ChunkName> ahead) throws IOException {
        try {
            LogChunk chunk = LogChunk.parseFrom(ahead.next());
            return () -> chunk;
        } catch (DamagedArchiveException damage) {
            return () -> twinOf(name, damage);
        }
    }

    private boolean until(ChunkName name, LogChunk chunk, Predicate<Batch> stops) throws IOException {
        int had = (int) (state.appliedIndex() + 1 - chunk.getFirstIndex());
        if (had < 0
                || had >= chunk.getEntriesCount()
                || (lastApplied != null && !lastApplied.equals(sha256Before(had, chunk)))) {
            throw new DamagedArchiveException(name.text() + " does not follow the log before it");
        }
        for (LogChunk.Item item : chunk.getEntriesList().subList(had, chunk.getEntriesCount())) {
            if (stops.test(Fence.open(item.getPayload()))) {
                return true;
            }
            apply(Entry.newBuilder()
                    .setTerm(item.getTerm())
                    .setPayload(item.getPayload())
                    .build());
        }
        lastApplied = sha256Before(chunk.getEntriesCount(), chunk);
        return false;
    }

    /** A deposed leader and its heir may both have sent the next entry. */
    private LogChunk twinOf(ChunkName name, DamagedArchiveException damage) throws IOException {
        for (ChunkName other : log.twinsOf(name, state.appliedIndex() + 1)) {
            try {
                return objects.read(other);
            } catch (DamagedArchiveException e) {
                damage.addSuppressed(e);
            }
        }
        throw damage;
    }

    @Override
    public void close() {
        state.abandon();
    }

    private void apply(Entry entry) throws IOException {
        if (entry.getTerm() != state.appliedTerm()) {
            openings.add(Openings.markOf(state.appliedIndex() + 1, entry)
                    .setPreviousTerm(state.appliedTerm())
                    .build());
        }
        try {
            Entries.replay(state, entry);
        } catch (StorageException | UnknownFormatException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private void fetchBase(BaseName base, Path folder) throws IOException {
        List<BaseCheckpoint.File> files = objects.read(base).getFilesList();
        List<String> pieces =
                files.stream().flatMap(file -> file.getPiecesList().stream()).toList();
        try (var ahead = new ReadAhead<>(pieces, objects::readPieceWithin)) {
            for (BaseCheckpoint.File file : files) {
                try (OutputStream out = Files.newOutputStream(
                        folder.resolve(Path.of(file.getName()).getFileName()))) {
                    for (int piece = 0; piece < file.getPiecesCount(); piece++) {
                        out.write(ahead.next());
                    }
                }
            }
        }
        StateFiles.verifyPosition(folder, base.index());
    }

    private static String sha256Before(int entry, LogChunk chunk) {
        return entry == 0 ? chunk.getPreviousSha256() : LogShipper.sha256Of(chunk.getEntries(entry - 1));
    }
}
