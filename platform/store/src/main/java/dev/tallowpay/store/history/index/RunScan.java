package dev.tallowpay.store.history.index;

import java.io.IOException;

/** Reads some slots of a run for a merge, and leaves out those that it has dropped. */
final class RunScan {
    static final int NO_PARTITION = Integer.MAX_VALUE;

    private static final int STEP_PAGES = 8;

    private final Run run;
    private final int firstSlot;
    private final int endSlot;
    private final GroupReader reader;
    private final ItemBatch inHand = new ItemBatch();

    /** The first that is not yet in hand. */
    private final ItemBatch group;

    RunScan(Run run, int firstSlot, int endSlot) throws IOException {
        this.run = run;
        this.firstSlot = firstSlot;
        this.endSlot = endSlot;
        reader = new GroupReader(STEP_PAGES)
                .open(run.file(), IndexKind.PLACES.partition(firstSlot), IndexKind.PLACES.partition(endSlot) - 1);
        group = reader.group;
        nextGroup();
    }

    /** Of its next item. */
    int partition() {
        return inHand.count > 0 ? inHand.partition : group.partition;
    }

    /** Until it has so many of that partition, or all. It must have none of an earlier one. Returns the group that follows. */
    ItemBatch takeInHand(int partition, int items) throws IOException {
        inHand.partition = partition;
        while (group.partition == partition && inHand.count < items) {
            inHand.add(group, 0, group.count);
            nextGroup();
        }
        return group;
    }

    /** Gives up the items in hand as far as this key and rank. */
    void moveTo(ItemBatch items, long key, long rank) {
        int until = inHand.firstAfter(0, key, rank);
        items.add(inHand, 0, until);
        int end = inHand.count;
        inHand.count = 0;
        inHand.add(inHand, until, end);
    }

    private void nextGroup() throws IOException {
        while (reader.next() && IndexKind.slotOf(group.partition) < endSlot) {
            int slot = IndexKind.slotOf(group.partition);
            if (slot >= firstSlot && run.has(slot)) {
                return;
            }
        }
        group.begin(NO_PARTITION);
    }
}
