package dev.tallowpay.store.history.index;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Gathers items for a new run, in any order. It is quickest with one slot at a time. */
public final class NewItems {
    private final NavigableMap<Integer, ItemBatch[]> bySlot = new TreeMap<>();
    private final ItemSorter sorter = new ItemSorter();

    /** Those of the last item's slot, by kind. */
    private ItemBatch[] batches = newBatches();

    private int slot = -1;
    private int count;

    public int count() {
        return count;
    }

    public void add(IndexKind kind, int itemSlot, long key, long rank, long value) {
        if (itemSlot != slot) {
            enter(itemSlot);
        }
        batches[kind.ordinal()].add(key, rank, value);
        count++;
    }

    public void add(BlockPlace place) {
        add(IndexKind.PLACES, place.slot(), place.number(), place.rank(), place.value());
    }

    /** Their slots must come after those that the run has. */
    public void writeTo(RunOutput run) throws IOException {
        for (ItemBatch[] ofSlot : bySlot.values()) {
            for (ItemBatch batch : ofSlot) {
                run.add(sorter.sort(batch));
            }
        }
    }

    public void clear() {
        bySlot.clear();
        slot = -1;
        count = 0;
    }

    private void enter(int next) {
        slot = next;
        batches = bySlot.computeIfAbsent(next, _ -> {
            ItemBatch[] unused = count == 0 ? batches : newBatches();
            for (IndexKind kind : IndexKind.values()) {
                unused[kind.ordinal()].begin(kind.partition(next));
            }
            return unused;
        });
    }

    private static ItemBatch[] newBatches() {
        return Stream.generate(ItemBatch::new).limit(IndexKind.COUNT).toArray(ItemBatch[]::new);
    }
}
