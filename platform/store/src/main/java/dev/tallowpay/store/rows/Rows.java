package dev.tallowpay.store.rows;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Parser;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;

/** Owners' rows by their keys, through a cache. Most that are looked for do not exist, which a filter can tell. No row is empty. */
public final class Rows {
    /** It fits an account with a subject of up to about 40 bytes. */
    private static final int ACCOUNT_GRAIN = 64;

    /** It fits a cart of three lines. */
    private static final int GRAIN = 192;

    private static final byte[] NONE = {};

    private final Table table;
    private final RowCache accounts;
    private final RowCache others;
    private final ShardKeyFilter filter;
    private final KeyHashes hashes;
    private long vainSearches;

    public Rows(Table table, GroupRecord.Builder record, MemoryBudget budget, Arena memory) {
        this.table = table;
        accounts = new RowCache(2 * budget.cacheBytes(), ACCOUNT_GRAIN, memory);
        others = new RowCache(budget.cacheBytes(), GRAIN, memory);
        filter = new ShardKeyFilter(budget.keyFilterBytes(), memory);
        hashes = new KeyHashes(table, record);
    }

    /** No bytes if there is none. */
    public byte[] get(byte[] key) {
        RowKind kind = StorageKeys.kind(key);
        byte[] value = isCached(kind) ? cacheOf(kind).get(key) : null;
        if (value != null || !mayExist(key)) {
            return requireNonNullElse(value, NONE);
        }
        value = requireNonNullElse(table.get(key), NONE);
        vainSearches += value.length == 0 ? 1 : 0;
        if (isCached(kind)) {
            cacheOf(kind).missed();
            cacheOf(kind).put(key, value);
        }
        return value;
    }

    /** A row that is missing is an empty message. */
    public <M> M get(Parser<M> parser, byte[] key) {
        return Records.parse(parser, get(key));
    }

    /** An empty value deletes. */
    public void put(byte[] key, byte[] value) {
        RowKind kind = StorageKeys.kind(key);
        boolean existed = isCached(kind) && cacheOf(kind).put(key, value);
        if (value.length == 0) {
            table.delete(key);
            return;
        }
        if (!existed) {
            note(key);
            if (kind == RowKind.PRODUCT) {
                note(StorageKeys.bucketOf(StorageKeys.slot(key), kind));
            }
        }
        table.put(key, value);
    }

    private void note(byte[] key) {
        int hash = StorageKeys.shortHash(key);
        filter.add(hash);
        hashes.add(hash);
    }

    public void delete(byte[] key) {
        put(key, NONE);
    }

    /** For any thread. It also takes what all of a slot's products begin with. */
    public boolean mayExist(byte[] key) {
        return filter.mayContain(StorageKeys.shortHash(key));
    }

    /** For any thread, by the key's {@link StorageKeys#hash}. */
    public boolean mayExist(long hash) {
        return filter.isSet(hash);
    }

    /** The same for the first {@code count} hashes, whose misses of the processor's cache overlap. */
    public void mayExist(long[] hashes, int count, boolean[] answers) {
        filter.prefetch(hashes, count);
        for (int i = 0; i < count; i++) {
            answers[i] = filter.isSet(hashes[i]);
        }
    }

    /** Brings what {@link #mayExist(long)} reads for these hashes into the processor's cache. */
    public void prefetchFilter(long[] hashes, int count) {
        filter.prefetch(hashes, count);
    }

    /** A hint for any thread. */
    public boolean mayBeOnDisk(byte[] key) {
        return !cacheOf(StorageKeys.kind(key)).mayHave(key) && mayExist(key);
    }

    /** For any thread: brings a flushed row into memory, unless it is there or does not exist. */
    public void fetchIfCold(byte[] key) {
        if (mayBeOnDisk(key)) {
            fetch(key);
        }
    }

    /** For any thread: the row as it was last flushed. */
    public byte[] fetch(byte[] key) {
        return requireNonNullElse(table.database().fetch(key), NONE);
    }

    /** Brings what these look-ups will read into the processor's cache. */
    public void prefetch(List<byte[]> ofAccounts, List<byte[]> probablyMissing) {
        long[] spread = new long[probablyMissing.size()];
        Arrays.setAll(spread, i -> StorageKeys.hash(probablyMissing.get(i)));
        filter.prefetch(spread, spread.length);
        accounts.prefetch(ofAccounts);
    }

    /** How many searches of the table have found nothing since the last call. */
    public long takeVainSearches() {
        long since = vainSearches;
        vainSearches = 0;
        return since;
    }

    public void save() {
        hashes.save();
    }

    ShardKeyFilter filter() {
        return filter;
    }

    RowCache cacheOf(RowKind kind) {
        return kind == RowKind.ACCOUNT ? accounts : others;
    }

    /** Keys are many, and are hardly ever read again. */
    private static boolean isCached(RowKind kind) {
        return kind != RowKind.EXPIRING_KEY;
    }
}
