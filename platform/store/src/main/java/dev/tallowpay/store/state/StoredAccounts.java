package dev.tallowpay.store.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The accounts that changed last before a start, for their cache. It reads the index once from end to end, and then the
 * facts by position, newest first, so that one read of the disk serves many.
 */
final class StoredAccounts implements CacheLoader.Source {
    /** A place is a fact's position, and this many bits of the hash under which the index has it. */
    private static final int HASH_BITS = 19;

    private static final long HASH_MASK = (1 << HASH_BITS) - 1;

    /** Skipping more than this costs more than another read. */
    private static final int LONGEST_GAP_BYTES = 8 << 10;

    private static final int LONGEST_READ_BYTES = 256 << 10;

    private final Archive archive;

    /** It changes under this thread only together with a clearing of the cache, which then takes no more offers. */
    private final Origins origins;

    private final int most;

    /** Open apart from the index's own, which a merge closes. */
    private final List<Run> runs = new ArrayList<>();

    private long[] places = {};
    private int count;
    private long oldestKept;

    /** Call before any entry is applied. */
    StoredAccounts(Archive archive, Origins origins, int most) throws IOException {
        this.origins = origins;
        this.archive = archive;
        this.most = most;
        for (Run run : archive.accounts().runs()) {
            runs.add(Run.open(run.file().path()));
        }
    }

    @Override
    public void giveTo(Visitor visitor) throws IOException {
        findPlaces();
        JournalWindow window = new JournalWindow(archive.journal().files(), LONGEST_READ_BYTES);
        for (int end = count, first; end > 0; end = first) {
            first = firstOfRead(end - 1);
            window.read(position(first), position(end - 1));
            for (int place = first; place < end; place++) {
                Account account = accountAt(place, window.factAt(position(place)));
                if (account != null
                        && origins.counts(account.key(), position(place))
                        && !visitor.visit(account.key(), account.forCache())) {
                    return;
                }
            }
        }
    }

    private void findPlaces() throws IOException {
        try {
            long entries = runs.stream().mapToLong(Run::blocks).sum() * IndexBlock.ENTRIES;
            places = new long[(int) Math.min(entries, most)];
            RunCursor.merge(runs, true, this::keepIfRecent);
            Arrays.sort(places, 0, count);
        } finally {
            runs.forEach(Run::close);
        }
    }

    private void keepIfRecent(long hash, long position) {
        if (count == places.length) {
            Arrays.sort(places);
            int dropped = Math.ceilDiv(count, 4);
            oldestKept = position(dropped - 1);
            count -= dropped;
            System.arraycopy(places, dropped, places, 0, count);
        }
        if (position >= oldestKept) {
            places[count++] = position << HASH_BITS | (hash & HASH_MASK);
        }
    }

    private int firstOfRead(int last) {
        int first = last;
        while (first > 0
                && position(first) - position(first - 1) <= LONGEST_GAP_BYTES
                && position(last) - position(first - 1) <= LONGEST_READ_BYTES) {
            first--;
        }
        return first;
    }

    /** The fact is the latest of one of its owners. If the hash does not tell which, neither is given. */
    private @Nullable Account accountAt(int place, Fact fact) {
        Account found = null;
        for (byte[] name : fact.owners()) {
            Standing standing = fact.standingOf(name);
            if (standing != null) {
                byte[] key = StorageKeys.owner(name);
                if (((archive.hasher().of(key, standing.probe()) ^ places[place]) & HASH_MASK) == 0) {
                    if (found != null) {
                        return null;
                    }
                    found = Account.after(fact, position(place), key, standing);
                }
            }
        }
        return found;
    }

    private long position(int place) {
        return places[place] >>> HASH_BITS;
    }
}
