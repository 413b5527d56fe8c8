package dev.tallowpay.store.history;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.history.files.BadFileException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The contents that readers see, and which slots have come or gone since. Any thread may use it. */
final class Published {
    interface Reading {
        void of(Contents contents) throws IOException;
    }

    /** For each slot, the number of the last change that took or dropped any of it. */
    private final AtomicLongArray movedAt = new AtomicLongArray(Placement.SLOTS);

    private final AtomicReference<@Nullable BadFileException> damage = new AtomicReference<>();
    private final ChangeQueue.Change catchUp;
    private volatile Contents contents;

    /** @param catchUp returns once all changes so far are published */
    Published(Contents contents, ChangeQueue.Change catchUp) {
        this.contents = contents;
        this.catchUp = catchUp;
    }

    Contents contents() {
        return contents;
    }

    void set(Contents next) {
        contents = next;
    }

    void moved(int slot, long change) {
        movedAt.set(slot, change);
    }

    boolean covers(long changes, int slot) {
        return changes >= movedAt.get(slot);
    }

    /** Waits for contents that have the slot as it is now, of which only that slot may be read. If a file is replaced meanwhile, the reading begins again. */
    void read(int slot, Reading reading) throws IOException {
        if (!covers(contents.changes(), slot)) {
            catchUp.run();
        }
        while (true) {
            Contents now = contents;
            try {
                read(now, slot, reading);
                return;
            } catch (IOException e) {
                if (now.indexes().equals(contents.indexes())) {
                    failed(e);
                    throw e;
                }
            }
        }
    }

    private static void read(Contents contents, int slot, Reading reading) throws IOException {
        if (!contents.indexes().hold(slot)) {
            throw new IOException("the history is closed");
        }
        try {
            reading.of(contents);
        } finally {
            contents.indexes().release(slot);
        }
    }

    void failed(IOException cause) {
        if (cause instanceof BadFileException bad) {
            damage.set(bad);
        }
    }

    @Nullable
    BadFileException takeDamage() {
        return damage.getAndSet(null);
    }
}
