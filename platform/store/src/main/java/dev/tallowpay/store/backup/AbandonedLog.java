package dev.tallowpay.store.backup;

import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.api.v4.LogChunk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the writes that an archive has of a group, and that the history which the group keeps lacks. It only reads the archive.
 * See journal/abandoned-writes.md.
 */
public final class AbandonedLog {
    /** Is told what is found, in the order of each log. */
    public interface Reader {
        void take(AbandonedWrite write) throws IOException;

        /** Writes may be missing for this reason, or lack their decisions. */
        void miss(String reason) throws IOException;
    }

    private final ObjectStore store;
    private final ClusterState view;
    private final Path scratch;
    private final Reader reader;

    /** Timelines may overlap. */
    private final Set<KeptLog.Item> told = new HashSet<>();

    /** The last entry that was read, or is kept. */
    private long readUpTo;

    /** It makes one state at a time in {@code scratch}, and deletes whatever is there. */
    public AbandonedLog(ObjectStore store, ClusterState view, Path scratch, Reader reader) {
        this.store = store;
        this.view = view;
        this.scratch = scratch;
        this.reader = reader;
    }

    /** Those that were founded in a history which this view has lost, lowest first. */
    public static List<Integer> unknownGroups(ObjectStore store, ClusterState view) throws IOException {
        return GroupObjects.groupsIn(store, view.getIdentity().getCluster()).stream()
                .filter(group -> group >= view.getNextGroup())
                .sorted()
                .toList();
    }

    public void read(int group, KeptLog kept) throws IOException {
        told.clear();
        readUpTo = 0;
        var objects = new GroupObjects(store, view.getIdentity().getCluster(), group);
        Map<String, List<ChunkName>> timelines = new LinkedHashMap<>();
        for (long hour : objects.hours()) {
            for (ChunkName chunk : objects.chunks(hour)) {
                timelines
                        .computeIfAbsent(chunk.timeline(), _ -> new ArrayList<>())
                        .add(chunk);
            }
        }
        for (List<ChunkName> chunks : timelines.values()) {
            chunks.sort(Comparator.comparingLong(ChunkName::firstIndex));
            int first = countKept(objects, chunks, kept);
            if (first < chunks.size()) {
                readUpTo = Math.max(
                        readUpTo, first == 0 ? 0 : chunks.get(first - 1).lastIndex());
                readTail(objects, chunks.subList(first, chunks.size()), kept);
            }
        }
    }

    /** Histories that have parted never meet again, so this reads back only as far as a chunk whose end is kept. */
    private static int countKept(GroupObjects objects, List<ChunkName> chunks, KeptLog kept) throws IOException {
        for (int count = chunks.size(); count > 0; count--) {
            try {
                LogChunk chunk = objects.read(chunks.get(count - 1));
                if (kept.accountsFor(List.of(itemsOf(chunk).getLast())).get(0)) {
                    return count;
                }
            } catch (DamagedArchiveException toldWhenItIsReadAgain) {
                // An earlier chunk may show where the histories part.
            }
        }
        return 0;
    }

    private void readTail(GroupObjects objects, List<ChunkName> tail, KeptLog kept) throws IOException {
        try (var decisions = new Redecisions(
                new ArchivedLog(objects), tail.getFirst().timeline(), view.getFoundingGroups(), scratch, reader)) {
            for (ChunkName name : tail) {
                LogChunk chunk = readable(objects, name).orElse(null);
                if (chunk == null) {
                    continue;
                }
                List<KeptLog.Item> items = itemsOf(chunk);
                BitSet known = kept.accountsFor(items);
                if (!known.get(0) && name.firstIndex() > readUpTo + 1) {
                    reader.miss("the archive has no log of store group %s just before %s"
                            .formatted(objects.group(), Instant.ofEpochMilli(name.fromMs())));
                }
                for (int i = 0; i < items.size(); i++) {
                    KeptLog.Item item = items.get(i);
                    if (!known.get(i) && told.add(item)) {
                        decisions.tell(item.index(), entryOf(chunk.getEntries(i)), name.fromMs());
                    }
                }
                readUpTo = Math.max(readUpTo, name.lastIndex());
            }
        }
    }

    private Optional<LogChunk> readable(GroupObjects objects, ChunkName name) throws IOException {
        try {
            return Optional.of(objects.read(name));
        } catch (DamagedArchiveException e) {
            reader.miss(String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    private static List<KeptLog.Item> itemsOf(LogChunk chunk) {
        return IntStream.range(0, chunk.getEntriesCount())
                .mapToObj(i -> {
                    long index = chunk.getFirstIndex() + i;
                    Entry entry = entryOf(chunk.getEntries(i));
                    return new KeptLog.Item(
                            index,
                            entry.getTerm(),
                            Openings.markOf(index, entry).getPayloadCrc32C());
                })
                .toList();
    }

    private static Entry entryOf(LogChunk.Item item) {
        return Entry.newBuilder()
                .setTerm(item.getTerm())
                .setPayload(item.getPayload())
                .build();
    }
}
