package dev.tallowpay.store.history.index;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads some pages of one run after another, a group of items at a time. For one thread. */
final class GroupReader {
    /** The group that was read last. */
    final ItemBatch group = new ItemBatch();

    private final int stepPages;
    private byte[] read = {};
    private IndexPage page = new PackedPage();
    private @Nullable RunFile run;
    private int firstPage;
    private int nextPage;
    private int endPage;
    private boolean inPage;
    private int soughtPartition;
    private long soughtKey;

    /** @param stepPages so many are read from the disk at once */
    GroupReader(int stepPages) {
        this.stepPages = stepPages;
    }

    /** It may leave out groups that lie wholly before the key. */
    GroupReader open(RunFile next, int first, int end, int partition, long key) {
        if (next.footer().isPacked() != page instanceof PackedPage) {
            page = next.footer().isPacked() ? new PackedPage() : new VarintPage();
        }
        int bytes = Math.min(stepPages, end - first) * IndexPage.BYTES;
        read = read.length < bytes ? new byte[bytes] : read;
        run = next;
        firstPage = first;
        nextPage = first;
        endPage = end;
        inPage = false;
        soughtPartition = partition;
        soughtKey = key;
        return this;
    }

    /** For all groups of these partitions, and perhaps a few others. */
    GroupReader open(RunFile next, int firstPartition, int lastPartition) {
        return open(next, next.firstPage(firstPartition, 0, 0), next.endPage(lastPartition, -1), firstPartition, 0);
    }

    /** False after the last. */
    boolean next() throws IOException {
        while (!inPage || !page.next(group)) {
            if (run == null || nextPage >= endPage) {
                return false;
            }
            turnPage(run);
        }
        return true;
    }

    int stepPages() {
        return stepPages;
    }

    private void turnPage(RunFile from) throws IOException {
        int inStep = (nextPage - firstPage) % stepPages;
        if (inStep == 0) {
            int bytes = Math.min(stepPages, endPage - nextPage) * IndexPage.BYTES;
            from.file().read((long) nextPage * IndexPage.BYTES, read, 0, bytes);
        }
        page.open(read, inStep * IndexPage.BYTES, nextPage++, from.file().path());
        page.skipTowards(soughtPartition, soughtKey);
        inPage = true;
    }
}
