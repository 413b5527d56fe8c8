package dev.tallowpay.store.state;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An index's entries since the last flush. Adding one is an append, and a link into one of few enough chains that their
 * heads stay in the processor's cache. Once adding has stopped, two threads may read.
 */
final class IndexBuffer {
    /** A hash, a position, and the entry before it in its chain. */
    private static final int WORDS = 3;

    private static final int CHAIN_BITS = 15;

    private final boolean newestOnly;
    /** Where each chain's newest entry is. The first entry is never used, so 0 ends a chain. */
    private final int[] chains = new int[1 << CHAIN_BITS];

    private long[] entries = new long[WORDS * 256];
    private int end = WORDS;

    IndexBuffer(boolean newestOnly) {
        this.newestOnly = newestOnly;
    }

    int sizeBytes() {
        return (end - WORDS) * Long.BYTES;
    }

    void add(long hash, long position) {
        int chain = chainOf(hash);
        // A busy account would otherwise make its chain long for all the others in it.
        if (newestOnly && chains[chain] != 0 && entries[chains[chain]] == hash) {
            entries[chains[chain] + 1] = position;
            return;
        }
        if (end == entries.length) {
            entries = Arrays.copyOf(entries, 2 * end);
        }
        entries[end] = hash;
        entries[end + 1] = position;
        entries[end + 2] = chains[chain];
        chains[chain] = end;
        end += WORDS;
    }

    <T> @Nullable T find(long hash, LongFunction<@Nullable T> confirm) {
        for (int at = chains[chainOf(hash)]; at != 0; at = (int) entries[at + 2]) {
            T found = entries[at] == hash ? confirm.apply(entries[at + 1]) : null;
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    /** Chains follow the order of hashes and are short, so each is sorted by insertion. */
    void giveTo(EntrySink sink) throws IOException {
        int[] sorted = new int[64];
        for (int newest : chains) {
            int count = 0;
            for (int at = newest; at != 0; at = (int) entries[at + 2]) {
                int place = count;
                while (place > 0 && entries[sorted[place - 1]] > entries[at]) {
                    place--;
                }
                if (!newestOnly || place == 0 || entries[sorted[place - 1]] != entries[at]) {
                    sorted = count == sorted.length ? Arrays.copyOf(sorted, 2 * count) : sorted;
                    System.arraycopy(sorted, place, sorted, place + 1, count++ - place);
                    sorted[place] = at;
                }
            }
            for (int i = 0; i < count; i++) {
                sink.add(entries[sorted[i]], entries[sorted[i] + 1]);
            }
        }
    }

    void clear() {
        Arrays.fill(chains, 0);
        end = WORDS;
    }

    private static int chainOf(long hash) {
        return (int) (hash >>> (IndexBlock.HASH_BITS - CHAIN_BITS));
    }
}
