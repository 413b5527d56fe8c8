package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.Transfers;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.FetchCache;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.state.records.ChunkRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;

/**
 * Reads an account's feed from the journal. Each entry points to the one before it, and the index has the last of every
 * statement, which is so many entries. So a page costs the same wherever it starts.
 */
final class Statements {
    static final int ENTRIES = 32;

    /** An entry on the heap, with an order's id and its parties. */
    private static final int ENTRY_BYTES = 128;

    /** Up to so many of an owner's entries, going back from one that is in the files. */
    private record Chain(ByteString owner, long lastEntry, long most) {}

    private final Archive archive;
    private final FieldWriter writer = new FieldWriter();
    /** A whole statement never changes, and its entries lie all over the journal, so it is kept once it has been read. */
    private final HeadCache cache;

    private final FetchCache<Chain, List<ByteString>> fetched;

    Statements(Archive archive, HeadCache cache) {
        this.archive = archive;
        this.cache = cache;
        this.fetched = Archive.newFetchCache();
    }

    /** It names a statement in the index and the cache. */
    static byte[] key(byte[] owner, long lastPosition) {
        return StorageKeys.chunk(StorageKeys.feed(owner, Transfers.ACCOUNT), lastPosition);
    }

    /** Adds the entries after a position, which must all be in the journal. */
    void fill(Page<ByteString> page, Account account, long after) {
        List<Fetch> missing = new ArrayList<>();
        long through = Math.min(account.length(), after + page.room());
        for (long reached = after; reached < through && !page.isFull(); ) {
            long last = (reached / ENTRIES + 1) * ENTRIES;
            try {
                List<ByteString> entries = last <= account.length()
                        ? whole(account, last)
                        : walk(account, account.lastEntry(), account.length() - reached);
                Feed.fill(page, entries, Math.min(last, account.length()), reached);
            } catch (NotInMemory e) {
                missing.addAll(e.fetches());
            }
            reached = last;
        }
        if (!missing.isEmpty()) {
            throw new NotInMemory(missing);
        }
    }

    private List<ByteString> whole(Account account, long last) {
        byte[] key = key(account.key(), last);
        byte[] cached = cache.get(key);
        if (cached != null) {
            return Records.parse(ChunkRecord.parser(), cached).getEntriesList();
        }
        long hash = archive.hasher().of(key, 0);
        try {
            Long position =
                    archive.references().find(hash, at -> ends(archive.journal().read(at), account, last) ? at : null);
            List<ByteString> entries = walk(account, Objects.requireNonNull(position), ENTRIES);
            cache.put(
                    key, ChunkRecord.newBuilder().addAllEntries(entries).build().toByteArray());
            return entries;
        } catch (NotInMemory e) {
            // One fetch finds the statement and reads it, which saves the query a round.
            throw new NotInMemory(Fetch.Kind.STATEMENT, () -> {
                long position = archive.references()
                        .fetch(hash, at -> ends(archive.journal().fetch(at), account, last));
                if (position == Journal.NOWHERE) {
                    e.fetches().forEach(fetch -> fetch.read().run());
                } else {
                    fetch(new Chain(ByteString.copyFrom(account.name()), position, ENTRIES));
                }
            });
        }
    }

    private static boolean ends(Fact fact, Account account, long last) {
        Standing standing = fact.standingOf(account.name());
        return standing != null && standing.length() == last && fact.hasEntry();
    }

    /** Up to so many entries that end with the one at a position, oldest first. */
    private List<ByteString> walk(Account account, long lastEntry, long most) {
        Journal journal = archive.journal();
        byte[] name = account.name();
        List<ByteString> entries = new ArrayList<>();
        long position = lastEntry;
        while (journal.isBuffered(position) && entries.size() < most) {
            position = step(position, name, journal::read, writer, entries);
        }
        if (position != Journal.NOWHERE && entries.size() < most) {
            entries.addAll(fromFiles(new Chain(ByteString.copyFrom(name), position, most - entries.size())));
        }
        return entries.reversed();
    }

    private List<ByteString> fromFiles(Chain chain) {
        List<ByteString> entries = fetched.get(chain);
        if (entries == null && archive.access().memoryOnly()) {
            throw new NotInMemory(Fetch.Kind.RECORD, () -> fetch(chain));
        }
        return entries == null ? follow(chain, archive.journal()::read, writer) : entries;
    }

    private void fetch(Chain chain) {
        List<ByteString> entries = follow(chain, archive.journal()::readFlushed, new FieldWriter());
        fetched.put(chain, entries, (entries.size() + 1) * ENTRY_BYTES);
    }

    /** Newest first. */
    private static List<ByteString> follow(Chain chain, LongFunction<Fact> journal, FieldWriter writer) {
        byte[] name = chain.owner().toByteArray();
        List<ByteString> entries = new ArrayList<>();
        for (long position = chain.lastEntry(); position != Journal.NOWHERE && entries.size() < chain.most(); ) {
            position = step(position, name, journal, writer, entries);
        }
        return entries;
    }

    /** Adds the entry at a position, and returns where the one before it is. */
    private static long step(
            long position, byte[] name, LongFunction<Fact> journal, FieldWriter writer, List<ByteString> entries) {
        Fact fact = journal.apply(position);
        entries.add(fact.entryOf(name, writer));
        return Objects.requireNonNull(fact.standingOf(name)).previous();
    }
}
