package dev.tallowpay.store.backup;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.api.v4.LogChunk;
import dev.tallowpay.store.backup.BackupSource.Point;
import dev.tallowpay.store.state.Entries;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Takes a leader's committed log to the archive. It keeps nothing that it cannot learn there again, so any step may fail,
 * and a deposed leader may go on beside its heir. Use it from one thread, except where a method says otherwise.
 */
final class LogShipper {
    private static final System.Logger LOG = System.getLogger(LogShipper.class.getName());
    private static final int CHUNK_BYTES = 4 << 20;

    /** The last entry that was shipped, and how many bytes its timeline has up to there. */
    record End(String timeline, long index, long timeMs, String entrySha256, long logBytes) {}

    private final BackupSource source;
    private final GroupObjects objects;
    private volatile End end;
    private Optional<ChunkName> lastChunk = Optional.empty();
    private long addedHour = -1;

    /** Of the last entry that was shipped; 0 before a timeline's first. */
    private long endTerm;

    /** The name of the view that holds after that entry. */
    private String endView = ChunkName.NO_VIEW;

    /** It goes on where the archive ends, if the log has that entry. Otherwise it begins a timeline, which needs a base. */
    LogShipper(BackupSource source, GroupObjects objects) throws IOException, InterruptedException {
        this.source = source;
        this.objects = objects;
        end = findEnd();
        source.shipped(end.index());
    }

    /** For any thread. */
    End end() {
        return end;
    }

    /** Ships all that is applied, and a later tick, which shows that no other entry of those times is to come. */
    void ship() throws IOException, InterruptedException {
        if (lastChunk.isPresent() && !objects.has(lastChunk.get())) {
            LOG.log(Level.WARNING, "The archive has lost the end of the continuous backup, which is sent again");
            end = findEnd();
            source.shipped(end.index());
        }
        source.tick(source.applied().timeMs() + 1);
        long through = source.applied().index();
        // Or a group could go back unnoticed to before writes that the archive has.
        source.archiveMark();
        while (end.index() < through) {
            List<Entry> entries = gather(through);
            end = entries.isEmpty() ? beginTimeline() : upload(entries);
            source.shipped(end.index());
        }
    }

    /** Lists it anew. For any thread. */
    ArchivedLog archivedLog() throws IOException {
        long own = source.view().getIdentity().getIncarnation();
        return new ArchivedLog(
                objects, objects.recoveries().containsKey(own) ? OptionalLong.of(own) : OptionalLong.empty());
    }

    /** Sends the entries of a damaged chunk of this timeline again, if the log still has them. For any thread. */
    void shipTwinOf(ChunkName damaged) throws IOException, InterruptedException {
        List<LogChunk.Item> items = new ArrayList<>();
        for (long next = damaged.firstIndex() - 1; next <= damaged.lastIndex(); ) {
            List<Entry> entries = source.read(next, damaged.lastIndex());
            if (entries.isEmpty()) {
                return;
            }
            entries.forEach(entry -> items.add(itemOf(entry)));
            next += entries.size();
        }
        byte[] twin = LogChunk.newBuilder()
                .setFirstIndex(damaged.firstIndex())
                .setPreviousSha256(sha256Of(items.getFirst()))
                .setLogBytes(end.logBytes())
                .addAllEntries(items.subList(1, items.size()))
                .build()
                .toByteArray();
        objects.add(damaged.withSha256(Sha256.of(twin)), twin);
    }

    /** That mends its object, if it is damaged. For any thread. */
    void shipPresentView() throws IOException {
        objects.addView(LoggedViews.bytesOf(source.view()));
    }

    static String sha256Of(LogChunk.Item entry) {
        return Sha256.of(entry.toByteArray());
    }

    private End findEnd() throws IOException, InterruptedException {
        addedHour = -1;
        ClusterState view = source.view();
        long former = view.getPredecessor().getIdentity().getIncarnation();
        // The hosts that a recovery left behind may still be adding to the timeline from before it.
        long recoveredMs = view.hasPredecessor() ? objects.recoveries().getOrDefault(former, Long.MAX_VALUE) : 0;
        Optional<End> resumed = resumeAfter(recoveredMs);
        if (resumed.isEmpty()) {
            End begun = beginTimeline();
            if (recoveredMs == Long.MAX_VALUE) {
                objects.addRecovery(former, begun.timeMs());
            }
            return begun;
        }
        return resumed.get();
    }

    /** After the archive's last chunk, if that ends later than this time. */
    private Optional<End> resumeAfter(long timeMs) throws IOException, InterruptedException {
        try {
            ArchivedLog log = archivedLog();
            ChunkName name = log.last().filter(last -> last.untilMs() > timeMs).orElse(null);
            if (name == null) {
                return Optional.empty();
            }
            log.requireNoGapBefore(name);
            objects.verify(name);
            LogChunk chunk = objects.read(name);
            List<Entry> own = source.read(name.lastIndex(), name.lastIndex());
            if (own.isEmpty()
                    || !itemOf(own.getFirst()).equals(chunk.getEntriesList().getLast())) {
                return Optional.empty();
            }
            boolean viewHolds = chunk.getViewWasLogged()
                    && !name.view().equals(ChunkName.NO_VIEW)
                    && objects.hasWholeView(name.view());
            if (!viewHolds) {
                source.logViewAgain();
            }
            endView = viewHolds ? name.view() : ChunkName.NO_VIEW;
            endTerm = own.getFirst().getTerm();
            lastChunk = Optional.of(name);
            return Optional.of(endOf(name, chunk));
        } catch (DamagedArchiveException e) {
            LOG.log(Level.WARNING, "The continuous backup begins anew, since {0}", e.getMessage());
            return Optional.empty();
        }
    }

    private End beginTimeline() throws IOException, InterruptedException {
        // A restore takes the latest timeline, so one of old data would hide the writes that it lacks.
        source.requireArchivedMark();
        // The last entry may be from long ago, even from the cluster of which this one is a restore.
        source.tick(0);
        Point start = source.applied();
        source.logViewAgain();
        endTerm = 0;
        lastChunk = Optional.empty();
        return new End(HexFormat.of().toHexDigits(new SecureRandom().nextLong()), start.index(), start.timeMs(), "", 0);
    }

    /** The next entries that have one view. */
    private List<Entry> gather(long through) throws InterruptedException {
        List<Entry> entries = new ArrayList<>();
        for (long bytes = 0; bytes < CHUNK_BYTES && end.index() + entries.size() < through; ) {
            List<Entry> next = source.read(end.index() + entries.size() + 1, through);
            if (next.isEmpty()) {
                break;
            }
            for (Entry entry : next) {
                if (!entries.isEmpty()
                        && LoggedViews.changeAt(entry, entries.getLast().getTerm())
                                .isPresent()) {
                    return entries;
                }
                entries.add(entry);
            }
            bytes += bytesOf(next);
        }
        return entries;
    }

    private End upload(List<Entry> entries) throws IOException {
        LogChunk chunk = LogChunk.newBuilder()
                .setFirstIndex(end.index() + 1)
                .setPreviousSha256(end.entrySha256())
                .setLogBytes(end.logBytes() + bytesOf(entries))
                .setViewWasLogged(true)
                .addAllEntries(entries.stream().map(LogShipper::itemOf).toList())
                .build();
        long untilMs = end.timeMs();
        for (Entry entry : entries) {
            untilMs = Entries.timeAfter(untilMs, Fence.open(entry.getPayload()));
        }
        if (GroupObjects.hourOf(untilMs) != addedHour) {
            objects.addHour(GroupObjects.hourOf(untilMs));
            addedHour = GroupObjects.hourOf(untilMs);
        }
        ByteString change = LoggedViews.changeAt(entries.getFirst(), endTerm).orElse(null);
        String view = change == null ? endView : change.isEmpty() ? ChunkName.NO_VIEW : objects.addView(change);
        byte[] bytes = chunk.toByteArray();
        var name = new ChunkName(
                end.timeMs(),
                untilMs,
                chunk.getFirstIndex(),
                end.index() + chunk.getEntriesCount(),
                end.timeline(),
                view,
                Sha256.of(bytes));
        objects.add(name, bytes);
        if (lastChunk.isPresent()) {
            objects.require(lastChunk.get());
        }
        endView = view;
        endTerm = entries.getLast().getTerm();
        lastChunk = Optional.of(name);
        return endOf(name, chunk);
    }

    private static End endOf(ChunkName name, LogChunk chunk) {
        return new End(
                name.timeline(),
                name.lastIndex(),
                name.untilMs(),
                sha256Of(chunk.getEntriesList().getLast()),
                chunk.getLogBytes());
    }

    private static LogChunk.Item itemOf(Entry entry) {
        return LogChunk.Item.newBuilder()
                .setTerm(entry.getTerm())
                .setPayload(entry.getPayload())
                .build();
    }

    private static long bytesOf(List<Entry> entries) {
        return entries.stream().mapToLong(entry -> entry.getPayload().size()).sum();
    }
}
