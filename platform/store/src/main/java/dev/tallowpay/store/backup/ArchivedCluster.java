package dev.tallowpay.store.backup;

import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Origin;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.backup.ArchivedLog.Reach;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The continuous backup of one cluster. All groups' entries up to any one time are consistent, so nobody writes cuts: a time
 * is one if every group can be restored to it, and their leaders then agreed on which groups there are. Use it from one thread.
 */
public final class ArchivedCluster {
    /** It is never removed, so its views name the others, as far as its log goes. */
    private static final int FIRST_GROUP = 0;

    private final ObjectStore store;
    private final long id;
    private final Map<Integer, ArchivedLog> logs = new HashMap<>();
    private final OptionalLong leftBehind;
    private @Nullable Map<Integer, Last> inherited;

    /** A time that some groups have in common, the oldest of their views, and where the logs of the others end. */
    private record Meeting(long timeMs, ClusterState view, Map<Integer, Reach> reaches, Map<Integer, Last> behind) {}

    /** Where the log of a group that is behind ends. It may be that of an earlier cluster. A stand-in has no log. */
    private record Last(ArchivedLog log, BaseName base, Optional<Reach> reach) {
        Last(ArchivedLog log, Reach reach) {
            this(log, reach.base(), Optional.of(reach));
        }

        long timeMs() {
            return reach.map(Reach::timeMs).orElse(base.timeMs());
        }

        List<ChunkName> chunks() throws IOException {
            return reach.isEmpty() ? List.of() : log.chunksTo(reach.get());
        }
    }

    ArchivedCluster(ObjectStore store, long id) {
        this(store, id, OptionalLong.empty());
    }

    private ArchivedCluster(ObjectStore store, long id, OptionalLong leftBehind) {
        this.store = store;
        this.id = id;
        this.leftBehind = leftBehind;
    }

    /** Whether a cluster with this id has shipped any of its log. */
    public static boolean isIn(ObjectStore store, long cluster) throws IOException {
        return GroupObjects.clustersIn(store).contains(cluster);
    }

    /** Hosts that went on after a recovery had left them behind count as a cluster of their own. */
    public static List<ArchivedCluster> allIn(ObjectStore store) throws IOException {
        List<ArchivedCluster> all = new ArrayList<>();
        for (long id : GroupObjects.clustersIn(store)) {
            all.add(new ArchivedCluster(store, id));
            for (Map.Entry<Long, Long> recovery :
                    new GroupObjects(store, id, FIRST_GROUP).recoveries().entrySet()) {
                var left = new ArchivedCluster(store, id, OptionalLong.of(recovery.getKey()));
                if (left.log(FIRST_GROUP)
                        .reach(Long.MAX_VALUE)
                        .filter(last -> last.timeMs() > recovery.getValue())
                        .isPresent()) {
                    all.add(left);
                }
            }
        }
        return all;
    }

    public String id() {
        return LongStream.concat(LongStream.of(id), leftBehind.stream())
                .mapToObj(HexFormat.of()::toHexDigits)
                .collect(Collectors.joining("-"));
    }

    /** No cut is earlier. None if it has no cut for want of a base. */
    public Optional<Instant> start() throws IOException {
        List<BaseName> firsts = new ArrayList<>();
        for (int group :
                awaitingAcceptance(FIRST_GROUP, Long.MAX_VALUE).isPresent() ? lastGroups() : Set.of(FIRST_GROUP)) {
            log(group).firstBase().ifPresent(firsts::add);
        }
        return firsts.stream().map(base -> Instant.ofEpochMilli(base.timeMs())).min(Comparator.naturalOrder());
    }

    /** None unless it was restored. */
    public Optional<Origin> origin() throws IOException {
        return firstGroupsViewOrAny().filter(ClusterState::hasOrigin).map(ClusterState::getOrigin);
    }

    /** The first group ships nothing while it has lost history. */
    private Optional<ClusterState> firstGroupsViewOrAny() throws IOException {
        Optional<ClusterState> view = lastView(FIRST_GROUP);
        if (view.isEmpty()) {
            for (int group : new TreeSet<>(GroupObjects.groupsIn(store, id))) {
                view = view.isPresent() ? view : lastView(group);
            }
        }
        return view;
    }

    /**
     * The time of the last entry in the archive, for each group that the cluster had where the first group's log ends, or got
     * later. The epoch if it has none.
     */
    public SortedMap<Integer, Instant> ends() throws IOException {
        SortedMap<Integer, Instant> ends = new TreeMap<>();
        for (int group : lastGroups()) {
            ends.put(
                    group,
                    Instant.ofEpochMilli(
                            log(group).last().map(ChunkName::untilMs).orElse(0L)));
        }
        return ends;
    }

    private Set<Integer> lastGroups() throws IOException {
        ClusterState known = firstGroupsViewOrAny().orElse(null);
        if (known == null) {
            Set<Integer> shipping = new TreeSet<>(GroupObjects.groupsIn(store, id));
            shipping.add(FIRST_GROUP);
            return shipping;
        }
        Set<Integer> groups = new TreeSet<>(shapeOf(known).keySet());
        List<Integer> former = new Cluster(known).formerGroups();
        Set<Integer> listed = GroupObjects.groupsIn(store, id);
        // Earlier releases listed no groups, so the number after the last known one is tried as well.
        int next = known.getNextGroup();
        for (int group = 0; group < Placement.SLOTS; group++) {
            if ((group <= next || listed.contains(group)) && !former.contains(group)) {
                ClusterState its = lastView(group).orElse(null);
                if (its != null && follows(its, known)) {
                    groups.addAll(shapeOf(its).keySet());
                    groups.add(group);
                    next = Math.max(next, its.getNextGroup());
                }
            }
        }
        return groups;
    }

    /** Either side of a recovery may have added groups. The recovered side's versions are far higher. */
    private boolean follows(ClusterState view, ClusterState known) {
        long incarnation = view.getIdentity().getIncarnation();
        return view.getVersion() >= known.getVersion() && leftBehind.orElse(incarnation) == incarnation;
    }

    /** The latest that all groups have in common, up to this time. */
    public Optional<ArchivedCut> cut(Instant latest) throws IOException {
        return cutOf(meet(latest.toEpochMilli(), FIRST_GROUP, Map.of()));
    }

    /** Like {@link #cut}, but a group whose log stops well before that time does not hold them back. */
    public Optional<ArchivedCut> fullestCut(Instant latest) throws IOException {
        return cutOf(fullestMeeting(latest));
    }

    /** Of that cut, even if the log before it has a gap. */
    public Optional<Instant> timeOfCut(Instant latest) throws IOException {
        return fullestMeeting(latest).map(meeting -> Instant.ofEpochMilli(meeting.timeMs()));
    }

    private Optional<Meeting> fullestMeeting(Instant latest) throws IOException {
        Set<Integer> groups = lastGroups();
        long timeMs = latest.toEpochMilli();
        // Who is behind depends on the cut's own time alone, so that asking for that time gives the same cut.
        for (Map<Integer, Last> behind = behind(groups, timeMs); !behind.isEmpty(); behind = behind(groups, timeMs)) {
            Optional<Meeting> others = meetWithout(behind, groups, timeMs);
            if (others.isEmpty()) {
                break;
            }
            if (others.get().timeMs() == timeMs) {
                return others;
            }
            timeMs = others.get().timeMs();
        }
        return meet(latest.toEpochMilli(), FIRST_GROUP, Map.of());
    }

    /** If the first group is behind, each other is tried as the anchor, since it may have come later or gone before. */
    private Optional<Meeting> meetWithout(Map<Integer, Last> behind, Set<Integer> groups, long timeMs)
            throws IOException {
        List<Meeting> meetings = new ArrayList<>();
        for (int anchor : behind.containsKey(FIRST_GROUP) ? groups : Set.of(FIRST_GROUP)) {
            if (!behind.containsKey(anchor)) {
                meet(timeMs, anchor, behind).ifPresent(meetings::add);
            }
        }
        return meetings.stream().max(Comparator.comparingLong(Meeting::timeMs));
    }

    /** Its log may go on after a gap, if the group was down or cut off only for a while. */
    private Map<Integer, Last> behind(Set<Integer> known, long timeMs) throws IOException {
        Map<Integer, Last> behind = new TreeMap<>();
        for (int group : known) {
            ArchivedLog log = log(group);
            log.reach(timeMs)
                    .filter(last -> last.timeMs() + ContinuousBackup.USUAL_LAG.toMillis() < timeMs)
                    .ifPresent(last -> behind.put(group, new Last(log, last)));
        }
        Set<Integer> groups = new TreeSet<>(known);
        groups.addAll(inherited().keySet());
        for (int group : groups) {
            Optional<Last> waiting = awaitingAcceptance(group, timeMs);
            if (waiting.isPresent() && log(group).reach(timeMs).isEmpty()) {
                behind.put(group, waiting.get());
            }
        }
        return behind;
    }

    /** A group that has lost history takes no writes and ships no log until that is accepted. So up to its first base it stands still. */
    private Optional<Last> awaitingAcceptance(int group, long timeMs) throws IOException {
        ArchivedLog log = log(group);
        if (inherited().containsKey(group) || log.mayHaveBeenPruned()) {
            return Optional.ofNullable(inherited().get(group));
        }
        return log.standIns().reversed().stream()
                .filter(standIn -> standIn.timeMs() <= timeMs)
                .findFirst()
                .map(standIn -> new Last(log, standIn, Optional.empty()));
    }

    /** The groups that were behind in the cut from which this cluster was restored, as they stood there. */
    private Map<Integer, Last> inherited() throws IOException {
        if (inherited == null) {
            Map<Integer, Last> found = new TreeMap<>();
            Origin origin = origin().orElse(null);
            if (origin != null) {
                found.putAll(new ArchivedCluster(store, origin.getCluster()).behindAt(origin.getTimeMs()));
            }
            for (int group : Set.copyOf(found.keySet())) {
                if (log(group).mayHaveBeenPruned()) {
                    found.remove(group);
                }
            }
            inherited = found;
        }
        return inherited;
    }

    /** None if the archive no longer has that cut. */
    private Map<Integer, Last> behindAt(long cutMs) throws IOException {
        try {
            return fullestMeeting(Instant.ofEpochMilli(cutMs))
                    .filter(meeting -> meeting.timeMs() == cutMs)
                    .map(Meeting::behind)
                    .orElse(Map.of());
        } catch (DamagedArchiveException e) {
            return Map.of();
        }
    }

    /** The anchor's views name the groups, and it must be one of them. */
    private Optional<Meeting> meet(long latestMs, int anchor, Map<Integer, Last> behind) throws IOException {
        long timeMs = latestMs;
        for (Optional<Reach> first = log(anchor).reach(timeMs);
                first.isPresent();
                first = log(anchor).reach(timeMs)) {
            timeMs = first.get().timeMs();
            // The oldest of the leaders' views knows of nothing that any group did after the cut.
            ClusterState oldest = view(anchor, first.get());
            Map<Integer, Group.Stage> shape = shapeOf(oldest);
            Map<Integer, Reach> reaches = new TreeMap<>();
            long firstFromMs = first.get().chunk().fromMs();
            if (!shape.containsKey(anchor)) {
                timeMs = firstFromMs - 1;
                continue;
            }
            List<Integer> groups = shape.keySet().stream()
                    .filter(group -> !behind.containsKey(group))
                    .toList();
            for (int group : groups) {
                Reach reach = log(group).reach(first.get().timeMs()).orElse(null);
                if (reach == null) {
                    timeMs = Math.min(timeMs, firstFromMs - 1);
                } else if (reach.timeMs() < first.get().timeMs()) {
                    timeMs = Math.min(timeMs, reach.timeMs());
                } else if (!shapeOf(view(group, reach)).equals(shape)) {
                    timeMs =
                            Math.min(timeMs, Math.max(firstFromMs, reach.chunk().fromMs()) - 1);
                } else {
                    reaches.put(group, reach);
                    oldest = view(group, reach).getVersion() < oldest.getVersion() ? view(group, reach) : oldest;
                }
            }
            if (reaches.size() == groups.size()) {
                return Optional.of(new Meeting(timeMs, oldest, reaches, behind));
            }
        }
        return Optional.empty();
    }

    private Optional<ArchivedCut> cutOf(Optional<Meeting> meeting) throws IOException {
        return meeting.isEmpty() ? Optional.empty() : Optional.of(cutOf(meeting.get()));
    }

    private ArchivedCut cutOf(Meeting meeting) throws IOException {
        boolean needsRemoved = false;
        SortedMap<Integer, GroupRestore> groups = new TreeMap<>();
        SortedMap<Integer, Instant> earlier = new TreeMap<>();
        for (int group : shapeOf(meeting.view()).keySet()) {
            Last last = meeting.behind().get(group);
            OptionalInt witness = OptionalInt.empty();
            if (last == null) {
                last = new Last(
                        log(group), Objects.requireNonNull(meeting.reaches().get(group)));
            } else {
                earlier.put(group, Instant.ofEpochMilli(last.timeMs()));
                needsRemoved |= last.reach().isPresent()
                        && removalBetween(last.log().viewOf(last.reach().get().chunk()), meeting.view());
                witness = OptionalInt.of(Collections.min(meeting.reaches().keySet()));
            }
            groups.put(
                    group,
                    new GroupRestore(last.log(), last.base(), last.chunks(), last.timeMs(), meeting.view(), witness));
        }
        return new ArchivedCut(Instant.ofEpochMilli(meeting.timeMs()), meeting.view(), groups, earlier, needsRemoved);
    }

    /** Whether, between these views, slots moved and a group was removed. */
    private static boolean removalBetween(ClusterState then, ClusterState atCut) {
        List<Integer> goneBefore = new Cluster(then).formerGroups();
        var after = new Cluster(atCut);
        return !then.getSlotsList().equals(atCut.getSlotsList())
                && after.formerGroups().stream()
                        .anyMatch(former -> after.group(former).isEmpty() && !goneBefore.contains(former));
    }

    private Optional<ClusterState> lastView(int group) throws IOException {
        Optional<Reach> latest = log(group).reach(Long.MAX_VALUE);
        return latest.isEmpty() ? Optional.empty() : Optional.of(view(group, latest.get()));
    }

    private static Map<Integer, Group.Stage> shapeOf(ClusterState view) {
        return new Cluster(view).storeStages();
    }

    private ClusterState view(int group, Reach reach) throws IOException {
        return log(group).viewOf(reach.chunk());
    }

    private ArchivedLog log(int group) throws IOException {
        ArchivedLog log = logs.get(group);
        if (log == null) {
            log = new ArchivedLog(new GroupObjects(store, id, group), leftBehind);
            logs.put(group, log);
        }
        return log;
    }
}
