package dev.tallowpay.raft.log;

import dev.tallowpay.raft.wire.Entry;
import java.util.ArrayList;
import java.util.List;

/** The end of the log, in memory: all that is not yet written, and enough to replicate and apply from. */
final class RecentEntries {
    private static final long KEEP_BYTES = 1 << 20;
    private static final int OVERHEAD_BYTES = 96;

    private final List<Entry> entries = new ArrayList<>();
    private long firstIndex;
    private long bytes;

    RecentEntries(long nextIndex) {
        firstIndex = nextIndex;
    }

    long firstIndex() {
        return firstIndex;
    }

    Entry get(long index) {
        return entries.get((int) (index - firstIndex));
    }

    void add(Entry entry) {
        entries.add(entry);
        bytes += sizeOf(entry);
    }

    /** Keeps at most the first {@code keep} entries, and numbers what is added next from {@code nextIndex}. */
    void cut(long keep, long nextIndex) {
        while (entries.size() > Math.max(0, keep)) {
            bytes -= sizeOf(entries.removeLast());
        }
        firstIndex = nextIndex - entries.size();
    }

    /** Forgets old entries, up to the index; many at a time, since that moves the rest. */
    void evictThrough(long written) {
        if (bytes < 2 * KEEP_BYTES) {
            return;
        }
        int count = 0;
        while (bytes > KEEP_BYTES && firstIndex + count <= written) {
            bytes -= sizeOf(entries.get(count++));
        }
        entries.subList(0, count).clear();
        firstIndex += count;
    }

    private static int sizeOf(Entry entry) {
        return entry.getPayload().size() + OVERHEAD_BYTES;
    }
}
