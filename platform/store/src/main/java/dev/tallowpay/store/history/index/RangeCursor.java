package dev.tallowpay.store.history.index;

import java.io.IOException;

/** The items of one partition of a run, from a key and rank as far as a key. It keeps only those, so cursors can share a reader. */
final class RangeCursor extends ItemCursor {
    private final RunFile run;
    private final GroupReader reader;
    private final long firstKey;
    private final long firstRank;
    private final long lastKey;
    private final ItemBatch found = new ItemBatch();
    private int nextPage;
    private int nextItem;

    RangeCursor(RunFile run, GroupReader reader, int partition, long firstKey, long firstRank, long lastKey) {
        this.run = run;
        this.reader = reader;
        this.partition = partition;
        this.firstKey = firstKey;
        this.firstRank = firstRank;
        this.lastKey = lastKey;
        nextPage = run.firstPage(partition, firstKey, firstRank);
    }

    @Override
    public boolean next() throws IOException {
        while (nextItem == found.count) {
            if (!run.reaches(nextPage, partition, lastKey)) {
                return false;
            }
            readStep();
        }
        standOn(partition, found.keys[nextItem], found.ranks[nextItem], found.hasValues() ? found.values[nextItem] : 0);
        nextItem++;
        return true;
    }

    @Override
    RunFile source() {
        return run;
    }

    private void readStep() throws IOException {
        int end = nextPage + 1;
        while (end < nextPage + reader.stepPages() && run.reaches(end, partition, lastKey)) {
            end++;
        }
        reader.open(run, nextPage, end, partition, firstKey);
        run.reads().increment();
        nextPage = end;
        nextItem = 0;
        found.begin(partition);
        ItemBatch group = reader.group;
        while (reader.next() && group.partition <= partition) {
            if (group.partition == partition) {
                int from = group.firstAfter(0, firstKey, firstRank - 1);
                int until = group.firstAfter(from, lastKey, Long.MAX_VALUE);
                found.add(group, from, until);
                if (until < group.count) {
                    return;
                }
            }
        }
    }
}
