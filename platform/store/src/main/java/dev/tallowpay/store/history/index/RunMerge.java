package dev.tallowpay.store.history.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes some slots of several runs as one. It sorts a few thousand of their items at a time, so an item costs the same
 * however many runs there are.
 *
 * @param inputs the oldest first
 */
record RunMerge(List<Run> inputs, int firstSlot, int endSlot) {
    /** About what an item takes in a page. */
    private static final int ITEM_BYTES = 8;

    /** Sorting so many stays within the processor's cache. */
    private static final int BATCH_ITEMS = 4_096;

    long bytes() {
        return inputs.stream()
                        .mapToLong(run -> run.file().pagesOf(firstSlot, endSlot))
                        .sum()
                * IndexPage.BYTES;
    }

    boolean reads(RunFile file) {
        return inputs.stream().anyMatch(input -> input.file().equals(file));
    }

    long serial() {
        return inputs.getLast().serial();
    }

    void writeTo(RunOutput out, Chore.Progress progress) throws IOException {
        out.expectKeys(
                inputs.stream().mapToLong(run -> run.keysOf(firstSlot, endSlot)).sum());
        List<RunScan> opened = new ArrayList<>();
        for (Run input : inputs) {
            if (input.hasAny(firstSlot, endSlot)) {
                opened.add(new RunScan(input, firstSlot, endSlot));
            }
        }
        RunScan[] scans = opened.toArray(RunScan[]::new);
        ItemSorter sorter = new ItemSorter();
        ItemBatch items = new ItemBatch();
        while (gather(scans, items)) {
            out.add(sorter.sort(items));
            progress.made((long) items.count * ITEM_BYTES);
        }
    }

    /** The next items, of one partition. False if none is left. */
    private static boolean gather(RunScan[] scans, ItemBatch items) throws IOException {
        int partition = RunScan.NO_PARTITION;
        for (RunScan scan : scans) {
            partition = Math.min(partition, scan.partition());
        }
        if (partition == RunScan.NO_PARTITION) {
            return false;
        }
        long key = -1;
        long rank = Long.MAX_VALUE;
        for (RunScan scan : scans) {
            ItemBatch beyond = scan.takeInHand(partition, BATCH_ITEMS / scans.length);
            if (beyond.partition == partition && !beyond.isAfter(0, key, rank)) {
                key = beyond.keys[0];
                rank = beyond.ranks[0];
            }
        }
        items.begin(partition);
        for (RunScan scan : scans) {
            scan.moveTo(items, key, rank);
        }
        return true;
    }
}
