package dev.tallowpay.store.backup;

import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Origin;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.state.Entries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The latest copies that an archive has of slots which a group has lost. They may be in that group's lost log, or in the log
 * of any earlier holder, removed or not, also in a cluster that this one was restored from. It only reads the archive.
 * See journal/slots-from-the-archive.md.
 */
public final class ArchivedSlots {
    /** Is told of each part of the archive that cannot be read. The search goes on without it unless this throws. */
    public interface Unreadable {
        void passOver(IOException cause) throws IOException;
    }

    /** A cluster whose history, up to that time, is this one's. */
    private record Past(long cluster, long untilMs) {}

    private record Timeline(long cluster, String name) {}

    /** A base, and the log from there to the next. None of that is later than {@code untilMs}. */
    private record Stretch(Past past, ArchivedLog log, BaseName base, long untilMs) {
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
    private final Map<Timeline, Long> searchedFrom = new HashMap<>();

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
        var past = new Past(view.getIdentity().getCluster(), Long.MAX_VALUE);
        searchIn(past, latest);
        while (!wanted(latest, _ -> true).isEmpty()) {
            Origin origin = originOf(past.cluster()).orElse(null);
            if (origin == null) {
                break;
            }
            past = new Past(origin.getCluster(), origin.getTimeMs());
            searchIn(past, latest);
        }
        return latest;
    }

    private void searchIn(Past past, Map<Integer, SlotCopy> latest) throws IOException {
        for (Stretch stretch : stretches(past)) {
            Slots wanted = wanted(latest, stretch::maySupersede);
            if (!wanted.isEmpty()) {
                search(stretch, wanted)
                        .forEach((slot, copy) ->
                                latest.merge(slot, copy, (first, next) -> next.epoch() > first.epoch() ? next : first));
            }
        }
    }

    private Slots wanted(Map<Integer, SlotCopy> latest, Predicate<SlotCopy> mayBeSuperseded) {
        return Slots.of(lost.slots().stream().filter(slot -> {
            SlotCopy found = latest.get(slot);
            return found == null || (found.epoch() < lost.known().epochOfSlot(slot) && mayBeSuperseded.test(found));
        }));
    }

    private Optional<Origin> originOf(long cluster) throws IOException {
        if (cluster == view.getIdentity().getCluster()) {
            return Optional.of(view).filter(ClusterState::hasOrigin).map(ClusterState::getOrigin);
        }
        try {
            return new ArchivedCluster(store, cluster).origin();
        } catch (IOException e) {
            unreadable.passOver(e);
            return Optional.empty();
        }
    }

    /** Close it before the next is opened. */
    public OfflineSource open(ArchivedState state, Slots slots) throws IOException {
        ArchivedLog log = logOf(state.cluster(), state.group());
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
    private List<Stretch> stretches(Past past) throws IOException {
        List<Stretch> stretches = new ArrayList<>();
        for (int group = 0; group < view.getNextGroup(); group++) {
            try {
                ArchivedLog log = logOf(past.cluster(), group);
                long untilMs = past.untilMs();
                for (BaseName base : log.bases().reversed()) {
                    if (base.timeMs() <= past.untilMs()) {
                        stretches.add(new Stretch(past, log, base, untilMs));
                        untilMs = base.timeMs();
                    }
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
        Past past = stretch.past();
        var timeline = new Timeline(past.cluster(), base.timeline());
        long lastIndex = searchedFrom.getOrDefault(timeline, Long.MAX_VALUE);
        Map<Integer, SlotCopy> found = Map.of();
        try (LogReplay replay = begin(stretch.log(), base)) {
            if (stretch.group() == lost.group()
                    && lost.takesAgainSomeOf(replay.state().parts().links)) {
                return found;
            }
            SlotWatch watch = new SlotWatch(replay.state(), past.cluster(), base, wanted, lost);
            try {
                replay.until(stretch.log().chunksBetween(base, lastIndex), batch -> {
                    watch.before(batch);
                    return Entries.timeAfter(0, batch) > past.untilMs();
                });
            } catch (DamagedArchiveException e) {
                found = watch.end();
                throw e;
            }
            found = watch.end();
            searchedFrom.put(timeline, base.index());
        } catch (IOException e) {
            unreadable.passOver(e);
        }
        return found;
    }

    private LogReplay begin(ArchivedLog log, BaseName base) throws IOException {
        Folders.delete(scratch);
        return new LogReplay(log, base, view.getFoundingGroups(), scratch);
    }

    private ArchivedLog logOf(long cluster, int group) throws IOException {
        return new ArchivedLog(new GroupObjects(store, cluster, group));
    }
}
