package dev.tallowpay.store.backup;

import dev.tallowpay.control.wire.ClusterState;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Which times one group can be restored to. It lists each folder once, so it does not follow a log that grows. */
final class ArchivedLog {
    /** A time that the group can be restored to, the chunk with its first later entry, and the base to begin with. */
    record Reach(long timeMs, ChunkName chunk, BaseName base) {}

    private final GroupObjects objects;
    private final List<BaseName> bases;
    private final NavigableSet<Long> hours;
    private final Map<Long, List<ChunkName>> listed = new HashMap<>();
    private final Map<String, ClusterState> views = new HashMap<>();
    private final Map<Long, Long> recoveries;
    private final OptionalLong leftBehind;
    private @Nullable List<BaseName> standIns;

    /** Without what the hosts that a recovery left behind have added since. */
    ArchivedLog(GroupObjects objects) throws IOException {
        this(objects, OptionalLong.empty());
    }

    /** @param leftBehind the incarnation of such hosts, if it is their log that is wanted */
    ArchivedLog(GroupObjects objects, OptionalLong leftBehind) throws IOException {
        this.leftBehind = leftBehind;
        recoveries = objects.recoveries();
        this.objects = objects;
        bases = objects.bases();
        hours = objects.hours();
    }

    GroupObjects objects() {
        return objects;
    }

    ClusterState viewOf(ChunkName chunk) throws IOException {
        ClusterState view = views.get(chunk.view());
        if (view == null) {
            view = objects.readView(chunk.view());
            views.put(chunk.view(), view);
        }
        return view;
    }

    /** The other chunks that have this entry of it. */
    List<ChunkName> twinsOf(ChunkName chunk, long index) throws IOException {
        List<ChunkName> twins = new ArrayList<>();
        for (long hour : hours.subSet(
                GroupObjects.hourOf(chunk.fromMs()), true, GroupObjects.hourOf(chunk.untilMs()) + 1, true)) {
            chunks(hour).stream()
                    .filter(other -> !other.equals(chunk) && other.timeline().equals(chunk.timeline()))
                    .filter(other -> other.firstIndex() <= index && index <= other.lastIndex())
                    .forEach(twins::add);
        }
        return twins;
    }

    /** Oldest first. */
    List<BaseName> bases() {
        return bases;
    }

    /** Oldest first. */
    List<BaseName> standIns() throws IOException {
        if (standIns == null) {
            standIns = objects.standIns();
        }
        return standIns;
    }

    /** Of the same timeline. */
    Optional<BaseName> baseBefore(BaseName base) {
        return bases.subList(0, Math.max(0, bases.indexOf(base))).reversed().stream()
                .filter(earlier -> earlier.timeline().equals(base.timeline()))
                .findFirst();
    }

    Optional<BaseName> firstBase() {
        return bases.stream().findFirst();
    }

    /** Whether {@link Retention} can have deleted its beginning. That keeps a base which is a day old, at the least. */
    boolean mayHaveBeenPruned() throws IOException {
        return bases.size() > 1
                && last().filter(end -> end.untilMs() - bases.getFirst().timeMs()
                                >= Duration.ofDays(1).toMillis())
                        .isPresent();
    }

    Optional<ChunkName> last() throws IOException {
        for (long hour : hours.reversed()) {
            if (!chunks(hour).isEmpty()) {
                return chunks(hour).stream()
                        .max(Comparator.comparingLong(ChunkName::untilMs).thenComparingLong(ChunkName::lastIndex));
            }
        }
        return Optional.empty();
    }

    /** The latest, up to this time. */
    Optional<Reach> reach(long timeMs) throws IOException {
        long lastHour = GroupObjects.hourOf(timeMs);
        for (long hour : hours.tailSet(lastHour)) {
            lastHour = hour;
            if (chunks(hour).stream().anyMatch(chunk -> chunk.untilMs() > timeMs)) {
                break;
            }
        }
        for (long hour : hours.headSet(lastHour, true).reversed()) {
            Optional<Reach> latest = chunks(hour).stream()
                    .flatMap(chunk -> reachIn(chunk, timeMs).stream())
                    .max(Comparator.comparingLong(Reach::timeMs)
                            .thenComparingLong(reach -> reach.base().timeMs()));
            if (latest.isPresent()) {
                if (latest.get().timeMs() < timeMs) {
                    requireNoGapAfter(latest.get().chunk());
                }
                return latest;
            }
        }
        return Optional.empty();
    }

    /** The chunks that lead from the base to the time. Each has the entry after those before it. */
    List<ChunkName> chunksTo(Reach reach) throws IOException {
        List<ChunkName> needed = new ArrayList<>();
        long index = reach.base().index();
        long timeMs = reach.base().timeMs();
        for (ChunkName chunk : timelineFrom(reach.base(), reach.chunk().untilMs())) {
            if (timeMs <= reach.timeMs() && chunk.lastIndex() > index) {
                if (chunk.firstIndex() > index + 1) {
                    throw gapAfter(index, timeMs);
                }
                needed.add(chunk);
                index = chunk.lastIndex();
                timeMs = chunk.untilMs();
            }
        }
        return needed;
    }

    /** Since the last base of its timeline, if there is one. */
    void requireNoGapBefore(ChunkName chunk) throws IOException {
        for (BaseName base : bases.reversed()) {
            if (base.timeline().equals(chunk.timeline()) && base.timeMs() <= chunk.untilMs()) {
                chunksTo(new Reach(chunk.untilMs(), chunk, base));
                return;
            }
        }
    }

    /** The chunks from a base as far as an entry, or the timeline's end. A gap shows only when they are applied. */
    List<ChunkName> chunksBetween(BaseName base, long lastIndex) throws IOException {
        List<ChunkName> needed = new ArrayList<>();
        long index = base.index();
        for (ChunkName chunk : timelineFrom(base, Long.MAX_VALUE)) {
            if (index < Math.min(lastIndex, chunk.lastIndex())) {
                needed.add(chunk);
                index = chunk.lastIndex();
            }
        }
        return needed;
    }

    /** In whole hours, and in the order of their first entries. */
    private List<ChunkName> timelineFrom(BaseName base, long untilMs) throws IOException {
        List<ChunkName> all = new ArrayList<>();
        for (long hour : hours.subSet(GroupObjects.hourOf(base.timeMs()), true, GroupObjects.hourOf(untilMs), true)) {
            chunks(hour).stream()
                    .filter(chunk -> chunk.timeline().equals(base.timeline()))
                    .forEach(all::add);
        }
        all.sort(Comparator.comparingLong(ChunkName::firstIndex));
        return all;
    }

    private Optional<Reach> reachIn(ChunkName chunk, long mostMs) {
        long timeMs = Math.min(mostMs, chunk.untilMs() - 1);
        if (timeMs < chunk.fromMs() || chunk.view().equals(ChunkName.NO_VIEW)) {
            return Optional.empty();
        }
        return bases.reversed().stream()
                .filter(base -> base.timeline().equals(chunk.timeline()) && base.timeMs() <= timeMs)
                .findFirst()
                .map(base -> new Reach(timeMs, chunk, base));
    }

    private void requireNoGapAfter(ChunkName chunk) throws IOException {
        long next = listed.values().stream()
                .flatMap(List::stream)
                .filter(later -> later.timeline().equals(chunk.timeline()) && later.lastIndex() > chunk.lastIndex())
                .mapToLong(ChunkName::firstIndex)
                .min()
                .orElse(0);
        if (next > chunk.lastIndex() + 1) {
            throw gapAfter(chunk.lastIndex(), chunk.untilMs());
        }
    }

    /** One without a view ends no cut, and its timeline keeps it out of the other side's. */
    private boolean isOfThisSide(ChunkName chunk) throws IOException {
        if (chunk.view().equals(ChunkName.NO_VIEW)
                || recoveries.values().stream().allMatch(since -> chunk.untilMs() <= since)) {
            return true;
        }
        long incarnation = viewOf(chunk).getIdentity().getIncarnation();
        return leftBehind.equals(OptionalLong.of(incarnation))
                || chunk.untilMs() <= recoveries.getOrDefault(leftBehind.orElse(incarnation), Long.MAX_VALUE);
    }

    private IOException gapAfter(long index, long timeMs) {
        return new DamagedArchiveException("the log of store group %s is missing after entry %s, of %s"
                .formatted(objects.group(), index, Instant.ofEpochMilli(timeMs)));
    }

    private List<ChunkName> chunks(long hour) throws IOException {
        List<ChunkName> chunks = listed.get(hour);
        if (chunks == null) {
            chunks = new ArrayList<>();
            for (ChunkName chunk : objects.chunks(hour)) {
                if (isOfThisSide(chunk)) {
                    chunks.add(chunk);
                }
            }
            listed.put(hour, chunks);
        }
        return chunks;
    }
}
