package dev.tallowpay.store.history.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The runs for one segment's items, which come slot by slot. That is one run, unless sorting a slot's items or keeping the
 * run's keys would take too much of the heap. Nothing has changed until {@link #finish} returns.
 */
public final class NewRuns implements AutoCloseable {
    /** With one more block's, and their sorted copy, they take 5 MiB. */
    private static final int MOST_SORTED_ITEMS = 60_000;

    /** With one more slot's, they take 4 MiB. */
    private static final int MOST_KEYS = 400_000;

    private final IndexKeeper keeper;
    private final NewItems items = new NewItems();
    private final List<String> finished = new ArrayList<>();
    private @Nullable RunOutput run;

    public NewRuns(IndexKeeper keeper) {
        this.keeper = keeper;
    }

    /** Takes the items of the slot that is under way. */
    public NewItems items() {
        return items;
    }

    /** Call for each block. */
    public void makeRoom() throws IOException {
        if (items.count() >= MOST_SORTED_ITEMS) {
            writeItems();
            endRun();
        }
    }

    public void endSlot() throws IOException {
        if (writeItems().keys() >= MOST_KEYS) {
            endRun();
        }
    }

    /** Gives them all to the keeper. */
    public void finish() throws IOException {
        endRun();
        keeper.add(finished);
    }

    @Override
    public void close() throws IOException {
        if (run != null) {
            run.close();
        }
    }

    private RunOutput writeItems() throws IOException {
        if (run == null) {
            run = keeper.beginRun();
        }
        items.writeTo(run);
        items.clear();
        return run;
    }

    private void endRun() throws IOException {
        try (RunOutput full = run) {
            run = null;
            if (full != null) {
                finished.add(full.finish());
            }
        }
    }
}
