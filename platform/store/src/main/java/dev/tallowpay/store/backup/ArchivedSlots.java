package dev.tallowpay.store.backup;

import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.api.Slots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The latest copies that an archive has of slots which a group has lost. They may be in that group's lost log, or in the log
 * of any earlier holder, removed or not. It only reads the archive. See journal/slots-from-the-archive.md.
 */
public final class ArchivedSlots {
    /** Is told of each part of the archive that cannot be read. The search goes on without it unless this throws. */
    public interface Unreadable {
        void passOver(IOException cause) throws IOException;
    }

    /** A base, and the log from there to the next. None of that is later than {@code untilMs}. */
    private record Stretch(ArchivedLog log, BaseName base, long untilMs) {
        int group() {
            return log.objects().group();
        }

        /** A group's newer timeline may begin with an older state, since the group has gone back in between. */
        boolean maySupersede(SlotCopy copy) {
            return copy.state().group() == group()
                    ? !copy.state().base().timeline().equals(base.timeline())
                    : copy.heldAtMs() <= untilMs;
        }
    }

    private final ObjectStore store;
    private final ClusterState view;
    private final LostSlots lost;
    private final Path scratch;
    private final Unreadable unreadable;

    /** By timeline, the index from which its log has been searched. */
    private final Map<String, Long> searchedFrom = new HashMap<>();

    /** It makes one group's state at a time in {@code scratch}, and deletes whatever is there. */
    public ArchivedSlots(ObjectStore store, ClusterState view, LostSlots lost, Path scratch, Unreadable unreadable) {
        this.store = store;
        this.view = view;
        this.lost = lost;
        this.scratch = scratch;
        this.unreadable = unreadable;
    }

    /** Leaves out the slots of which it has no copy. Of one timeline's copies the last counts, and otherwise the highest epoch. */
    public Map<Integer, SlotCopy> latest() throws IOException {
        searchedFrom.clear();
        Map<Integer, SlotCopy> latest = new TreeMap<>();
        for (Stretch stretch : stretches()) {
            Slots wanted = Slots.of(lost.slots().stream().filter(slot -> {
                SlotCopy found = latest.get(slot);
                return found == null || (found.epoch() < lost.known().epochOfSlot(slot) && stretch.maySupersede(found));
            }));
            if (!wanted.isEmpty()) {
                search(stretch, wanted)
                        .forEach((slot, copy) ->
                                latest.merge(slot, copy, (first, next) -> next.epoch() > first.epoch() ? next : first));
            }
        }
        return latest;
    }

    /** Close it before the next is opened. */
    public OfflineSource open(ArchivedState state, Slots slots) throws IOException {
        ArchivedLog log = logOf(state.group());
        List<ChunkName> chunks = log.chunksBetween(state.base(), state.index());
        LogReplay replay = begin(log, state.base());
        try {
            replay.until(chunks, _ -> replay.state().appliedIndex() == state.index());
            if (replay.state().appliedIndex() != state.index()) {
                throw new DamagedArchiveException("the log of store group " + state.group() + " has lost its end");
            }
            return new OfflineSource(replay.state(), slots, lost);
        } catch (IOException | RuntimeException e) {
            replay.close();
            throw e;
        }
    }

    /** The loser's first, since they mostly end the search; and the newest first. */
    private List<Stretch> stretches() throws IOException {
        List<Stretch> stretches = new ArrayList<>();
        for (int group = 0; group < view.getNextGroup(); group++) {
            try {
                ArchivedLog log = logOf(group);
                long untilMs = Long.MAX_VALUE;
                for (BaseName base : log.bases().reversed()) {
                    stretches.add(new Stretch(log, base, untilMs));
                    untilMs = base.timeMs();
                }
            } catch (IOException e) {
                unreadable.passOver(e);
            }
        }
        stretches.sort(Comparator.comparing((Stretch stretch) -> stretch.group() == lost.group())
                .thenComparingLong(Stretch::untilMs)
                .reversed());
        return stretches;
    }

    /** If its base is of no use, the stretch before it goes on through its log. */
    private Map<Integer, SlotCopy> search(Stretch stretch, Slots wanted) throws IOException {
        BaseName base = stretch.base();
        long lastIndex = searchedFrom.getOrDefault(base.timeline(), Long.MAX_VALUE);
        Map<Integer, SlotCopy> found = Map.of();
        try (LogReplay replay = begin(stretch.log(), base)) {
            if (stretch.group() == lost.group()
                    && lost.takesAgainSomeOf(replay.state().parts().links)) {
                return found;
            }
            SlotWatch watch = new SlotWatch(replay.state(), base, wanted, lost);
            try {
                replay.until(stretch.log().chunksBetween(base, lastIndex), batch -> {
                    watch.before(batch);
                    return false;
                });
            } catch (DamagedArchiveException e) {
                found = watch.end();
                throw e;
            }
            found = watch.end();
            searchedFrom.put(base.timeline(), base.index());
        } catch (IOException e) {
            unreadable.passOver(e);
        }
        return found;
    }

    private LogReplay begin(ArchivedLog log, BaseName base) throws IOException {
        Folders.delete(scratch);
        return new LogReplay(log, base, view.getFoundingGroups(), scratch);
    }

    private ArchivedLog logOf(int group) throws IOException {
        return new ArchivedLog(new GroupObjects(store, view.getIdentity().getCluster(), group));
    }
}
