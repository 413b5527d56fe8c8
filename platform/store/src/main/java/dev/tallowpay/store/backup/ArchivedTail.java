package dev.tallowpay.store.backup;

import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.LogChunk;
import dev.tallowpay.store.backup.TailFinding.Kind;
import dev.tallowpay.store.folder.LineageFile;
import dev.tallowpay.store.folder.Seat;
import dev.tallowpay.store.history.SectionSource;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.table.StorageException;
import dev.tallowpay.store.trust.ForgottenTerms;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.LongStream;

/** What the archive has of a group's log, beyond a replica that has lost history. See journal/catching-up-from-the-archive.md. */
public final class ArchivedTail {
    /** The last base of a timeline, and the log after it. */
    private record Timeline(BaseName base, List<ChunkName> chunks) {
        long endMs() {
            return chunks.isEmpty() ? base.timeMs() : chunks.getLast().untilMs();
        }
    }

    private final GroupObjects objects;
    private final int foundingGroups;
    private final EntryId lastWrite;
    private final List<Integer> voters;
    private final ClusterState view;
    private final boolean asFarAsReadable;

    /** By its source, the last send that the replica has taken. */
    private final Map<Integer, Mark> received = new HashMap<>();

    /** Of the replica's entries at which a replay may end. */
    private final Map<Long, Integer> checksums = new HashMap<>();

    /**
     * @param lastWrite that the replica has applied
     * @param voters the group's replicas now
     * @param view the replica's now
     * @param asFarAsReadable a damaged or missing chunk counts as the log's end
     */
    public ArchivedTail(
            ObjectStore store,
            Seat seat,
            int foundingGroups,
            EntryId lastWrite,
            List<Integer> voters,
            ClusterState view,
            boolean asFarAsReadable) {
        objects = new GroupObjects(store, seat.cluster(), seat.shard());
        this.foundingGroups = foundingGroups;
        this.lastWrite = lastWrite;
        this.voters = voters;
        this.view = view;
        this.asFarAsReadable = asFarAsReadable;
    }

    /**
     * Goes by the newest timeline whose end the replica lacks.
     *
     * @param scratch has a copy of the replica's state, which this uses up
     * @param checkpoint is made, with the state at the log's end, if the replica is {@linkplain Kind#BEHIND behind}
     */
    public TailFinding compare(Path scratch, Path checkpoint) throws IOException {
        var log = new ArchivedLog(objects);
        List<Timeline> timelines = timelinesOf(log);
        if (timelines.isEmpty()) {
            return TailFinding.NOTHING;
        }
        try {
            for (Timeline timeline : perhapsLacking(timelines, scratch)) {
                Folders.delete(scratch);
                TailFinding finding = replay(log, timeline, scratch, checkpoint);
                if (finding.kind() != Kind.WHOLE || !finding.damage().isEmpty()) {
                    return finding;
                }
            }
        } catch (StorageException e) {
            throw new IOException(e.getMessage(), e);
        }
        return new TailFinding(Kind.WHOLE, timelines.getFirst().endMs(), "");
    }

    /** Newest first. */
    private static List<Timeline> timelinesOf(ArchivedLog log) throws IOException {
        Set<String> seen = new HashSet<>();
        List<Timeline> timelines = new ArrayList<>();
        for (BaseName base : log.bases().reversed()) {
            if (seen.add(base.timeline())) {
                timelines.add(new Timeline(base, log.chunksBetween(base, Long.MAX_VALUE)));
            }
        }
        return timelines;
    }

    private List<Timeline> perhapsLacking(List<Timeline> timelines, Path root) throws IOException {
        RocksStateMachine own = RocksStateMachine.unopened(
                root,
                new ShardId(objects.group(), new Placement(foundingGroups)),
                RocksStateMachine.SMALL,
                SectionSource.NONE);
        own.reopen();
        try {
            own.parts()
                    .holdings
                    .others()
                    .forEach(source -> received.put(
                            source, own.parts().links.with(source).received().last()));
            List<Timeline> lacking = new ArrayList<>();
            for (Timeline timeline : timelines) {
                if (!isAccountedFor(timeline, own)) {
                    lacking.add(timeline);
                    LongStream.concat(
                                    LongStream.of(timeline.base().index()),
                                    timeline.chunks().stream().mapToLong(ChunkName::lastIndex))
                            .forEach(index ->
                                    own.checksumOf(index).ifPresent(checksum -> checksums.put(index, checksum)));
                }
            }
            return lacking;
        } finally {
            own.abandon();
        }
    }

    /** Whether its last chunk shows, without a replay, that the replica has it or has given it up before. */
    private boolean isAccountedFor(Timeline timeline, RocksStateMachine own) throws IOException {
        if (timeline.chunks().isEmpty()) {
            return false;
        }
        ChunkName name = timeline.chunks().getLast();
        try {
            LogChunk.Item last = objects.read(name).getEntriesList().getLast();
            Entry entry = Entry.newBuilder()
                    .setTerm(last.getTerm())
                    .setPayload(last.getPayload())
                    .build();
            return wasGivenUp(last.getTerm())
                    || own.checksumOf(name.lastIndex())
                            .equals(OptionalInt.of(
                                    Openings.markOf(name.lastIndex(), entry).getPayloadCrc32C()));
        } catch (DamagedArchiveException forTheReplayToReport) {
            return false;
        }
    }

    private boolean wasGivenUp(long term) {
        return ForgottenTerms.acceptedBetween(term, lastWrite.term());
    }

    private TailFinding replay(ArchivedLog log, Timeline timeline, Path root, Path checkpoint) throws IOException {
        try (var replay = new LogReplay(log, timeline.base(), foundingGroups, root, RocksStateMachine.SMALL)) {
            String damage = "";
            try {
                replay.until(timeline.chunks(), _ -> false);
            } catch (DamagedArchiveException e) {
                if (!asFarAsReadable) {
                    throw e;
                }
                damage = String.valueOf(e.getMessage());
            }
            RocksStateMachine end = replay.state();
            Kind kind = kindBeside(end);
            if (kind == Kind.BEHIND && hasOutgrownView(log, timeline, end)) {
                kind = Kind.OUTGROWN;
            }
            if (kind == Kind.BEHIND) {
                LineageFile.nameVoters(
                        checkpoint, new Position(replay.checkpoint(checkpoint), end.appliedTerm()), voters);
            }
            return new TailFinding(kind, end.timeMs(), damage);
        }
    }

    /** These only ever grow, so a view that has less has gone back. Its version would not tell, for that soon grows again. */
    private boolean hasOutgrownView(ArchivedLog log, Timeline timeline, RocksStateMachine end) throws IOException {
        if (end.tokenFloor() > view.getTokenKeys().getCurrent()) {
            return true;
        }
        for (ChunkName chunk : timeline.chunks().reversed()) {
            if (chunk.firstIndex() <= end.appliedIndex() && !chunk.view().equals(ChunkName.NO_VIEW)) {
                ClusterState archived = log.viewOf(chunk);
                return archived.getNextGroup() > view.getNextGroup()
                        || !new Cluster(view).formerGroups().containsAll(new Cluster(archived).formerGroups());
            }
        }
        return false;
    }

    private Kind kindBeside(RocksStateMachine end) {
        Integer own = checksums.get(end.appliedIndex());
        if (wasGivenUp(end.appliedTerm()) || (own != null && has(end, end.appliedIndex(), own))) {
            return Kind.WHOLE;
        }
        boolean hasCredits = received.entrySet().stream()
                .allMatch(
                        last -> end.parts().links.with(last.getKey()).received().has(last.getValue()));
        return hasCredits && has(end, lastWrite.index(), lastWrite.checksum()) ? Kind.BEHIND : Kind.FORKED;
    }

    /** Entries of the formats before 4 have no checksum. */
    private static boolean has(RocksStateMachine state, long index, int checksum) {
        return index <= state.appliedIndex()
                && (checksum == 0 || state.checksumOf(index).equals(OptionalInt.of(checksum)));
    }
}
