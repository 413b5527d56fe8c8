package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.Transfers;
import dev.tallowpay.store.state.records.ChunkRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Reads an account's feed from the journal. Each entry points to the one before it, and the index has the last of every
 * statement, which is so many entries. So a page costs the same wherever it starts.
 */
final class Statements {
    static final int ENTRIES = 32;

    private final Archive archive;
    private final FieldWriter writer = new FieldWriter();
    /** A whole statement never changes, and its entries lie all over the journal, so it is kept once it has been read. */
    private final HeadCache cache;

    Statements(Archive archive, HeadCache cache) {
        this.archive = archive;
        this.cache = cache;
    }

    /** It names a statement in the index and the cache. */
    static byte[] key(byte[] owner, long lastPosition) {
        return StorageKeys.chunk(StorageKeys.feed(owner, Transfers.ACCOUNT), lastPosition);
    }

    /** Adds the entries after a position, which must all be in the journal. */
    void fill(Page<ByteString> page, Account account, long after) {
        for (long reached = after; reached < account.length() && !page.isFull(); ) {
            long last = (reached / ENTRIES + 1) * ENTRIES;
            List<ByteString> entries = last <= account.length()
                    ? whole(account, last)
                    : walk(account, account.lastEntry(), account.length() - reached);
            last = Math.min(last, account.length());
            Feed.fill(page, entries, last, reached);
            reached = last;
        }
    }

    private List<ByteString> whole(Account account, long last) {
        byte[] key = key(account.key(), last);
        byte[] cached = cache.get(key);
        if (cached != null) {
            return Records.parse(ChunkRecord.parser(), cached).getEntriesList();
        }
        Long position = archive.references().find(archive.hasher().of(key, 0), candidate -> {
            Fact fact = archive.journal().read(candidate);
            Standing standing = fact.standingOf(account.name());
            return standing != null && standing.length() == last && fact.hasEntry() ? candidate : null;
        });
        List<ByteString> entries = walk(account, Objects.requireNonNull(position), ENTRIES);
        cache.put(key, ChunkRecord.newBuilder().addAllEntries(entries).build().toByteArray());
        return entries;
    }

    /** Up to so many entries that end with the one at a position, oldest first. */
    private List<ByteString> walk(Account account, long lastEntry, long most) {
        List<ByteString> entries = new ArrayList<>();
        byte[] name = account.name();
        for (long position = lastEntry; position != Journal.NOWHERE && entries.size() < most; ) {
            Fact fact = archive.journal().read(position);
            entries.add(fact.entryOf(name, writer));
            position = Objects.requireNonNull(fact.standingOf(name)).previous();
        }
        return entries.reversed();
    }
}
