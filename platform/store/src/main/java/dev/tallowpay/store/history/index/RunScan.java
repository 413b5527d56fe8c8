package dev.tallowpay.store.history.index;

import dev.tallowpay.store.history.files.FinishedFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.function.BooleanSupplier;

/** Reads a whole run for a merge. As a cursor it covers one partition at a time. */
final class RunScan extends ItemCursor {
    static final int NO_PARTITION = Integer.MAX_VALUE;

    private static final int STEP_PAGES = 32;

    private final FinishedFile file;
    private final int pages;
    private final BooleanSupplier abandoned;
    private final byte[] read;

    /** It stands on the item that this cursor comes to next. */
    private final IndexPage ahead = new IndexPage();

    private int nextPage;

    RunScan(FinishedFile file, int pages, BooleanSupplier abandoned) throws IOException {
        this.file = file;
        this.pages = pages;
        this.abandoned = abandoned;
        read = new byte[Math.min(pages, STEP_PAGES) * IndexPage.BYTES];
        turnPage();
    }

    /** Of the first item that is not yet read. */
    int nextPartition() {
        return ahead.partition;
    }

    /** All earlier ones must have been read. */
    void enter(int next) {
        partition = next;
    }

    @Override
    public boolean next() throws IOException {
        IndexPage page = ahead;
        if (page.partition != partition) {
            return false;
        }
        key = page.key;
        rank = page.rank;
        value = page.value;
        if (!page.next()) {
            turnPage();
        }
        return true;
    }

    /** No page is empty. */
    private void turnPage() throws IOException {
        if (nextPage == pages) {
            ahead.partition = NO_PARTITION;
            return;
        }
        if (abandoned.getAsBoolean()) {
            throw new InterruptedIOException("the history is closing");
        }
        if (nextPage % STEP_PAGES == 0) {
            file.read(
                    (long) nextPage * IndexPage.BYTES,
                    read,
                    0,
                    Math.min(STEP_PAGES, pages - nextPage) * IndexPage.BYTES);
        }
        ahead.open(read, nextPage % STEP_PAGES * IndexPage.BYTES, nextPage, file.path())
                .next();
        nextPage++;
    }
}
