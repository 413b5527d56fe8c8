package dev.tallowpay.store.state;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An index's entries since the last flush. Adding one is an append; it later joins the chain for its range of hashes.
 * Once adding has stopped, two threads may read.
 */
final class IndexBuffer {
    /** A hash, a position, and the entry before it in its chain. */
    private static final int WORDS = 3;

    private static final int CHAIN_BITS = 15;
    private static final int LINKED_AT_ONCE = 1024;

    private final boolean newestOnly;
    /** Where each chain's newest entry is. The first entry is never used, so 0 ends a chain. */
    private final int[] chains = new int[1 << CHAIN_BITS];

    private long[] entries = new long[WORDS * 256];
    private int end = WORDS;
    private int linked = WORDS;

    IndexBuffer(boolean newestOnly) {
        this.newestOnly = newestOnly;
    }

    int sizeBytes() {
        return (end - WORDS) * Long.BYTES;
    }

    void add(long hash, long position) {
        if (end == entries.length) {
            entries = Arrays.copyOf(entries, 2 * end);
        }
        entries[end] = hash;
        entries[end + 1] = position;
        end += WORDS;
        if (end - linked >= WORDS * LINKED_AT_ONCE) {
            link();
        }
    }

    /** Many at a time, so that their misses of the processor's cache overlap. Call it before another thread reads. */
    void link() {
        for (; linked < end; linked += WORDS) {
            int chain = chainOf(entries[linked]);
            entries[linked + 2] = chains[chain];
            chains[chain] = linked;
        }
    }

    <T> @Nullable T find(long hash, LongFunction<@Nullable T> confirm) {
        link();
        for (int at = chains[chainOf(hash)]; at != 0; at = (int) entries[at + 2]) {
            T found = entries[at] == hash ? confirm.apply(entries[at + 1]) : null;
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    /** Deals the entries into their chains' ranges in one sweep, since following a chain misses the cache at each step. */
    void giveTo(EntrySink sink) throws IOException {
        int[] next = new int[chains.length + 1];
        for (int at = WORDS; at < end; at += WORDS) {
            next[chainOf(entries[at]) + 1] += 2;
        }
        for (int chain = 1; chain < next.length; chain++) {
            next[chain] += next[chain - 1];
        }
        long[] pairs = new long[next[chains.length]];
        for (int at = end - WORDS; at > 0; at -= WORDS) {
            int chain = chainOf(entries[at]);
            pairs[next[chain]] = entries[at];
            pairs[next[chain] + 1] = entries[at + 1];
            next[chain] += 2;
        }
        for (int chain = 0, from = 0; chain < chains.length; from = next[chain++]) {
            for (int at = from, until = sort(pairs, from, next[chain]); at < until; at += 2) {
                sink.add(pairs[at], pairs[at + 1]);
            }
        }
    }

    /** A range has few hashes, so it is sorted by insertion. Returns where it ends without the entries that are replaced. */
    private int sort(long[] pairs, int from, int until) {
        int sorted = from;
        for (int at = from; at < until; at += 2) {
            long hash = pairs[at];
            long position = pairs[at + 1];
            int place = sorted;
            while (place > from && pairs[place - 2] > hash) {
                place -= 2;
            }
            if (!newestOnly || place == from || pairs[place - 2] != hash) {
                System.arraycopy(pairs, place, pairs, place + 2, sorted - place);
                pairs[place] = hash;
                pairs[place + 1] = position;
                sorted += 2;
            }
        }
        return sorted;
    }

    void clear() {
        Arrays.fill(chains, 0);
        end = WORDS;
        linked = WORDS;
    }

    private static int chainOf(long hash) {
        return (int) (hash >>> (IndexBlock.HASH_BITS - CHAIN_BITS));
    }
}
