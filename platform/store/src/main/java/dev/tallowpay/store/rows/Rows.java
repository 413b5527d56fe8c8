package dev.tallowpay.store.rows;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Parser;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.format.KnownCommands;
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
    /** It fits a cart of three lines. */
    private static final int GRAIN = 192;

    static final byte[] NONE = {};

    private final Table table;
    private final GroupRecord.Builder record;
    private final AccountPages pages;
    private final AccountCells accounts;
    private final RowCache others;
    private final ShardKeyFilter filter;
    private final KeyHashes hashes;
    private long vainSearches;

    public Rows(Table table, GroupRecord.Builder record, MemoryBudget budget, Arena memory) {
        this.table = table;
        this.record = record;
        pages = new AccountPages(table);
        accounts = new AccountCells(2 * budget.cacheBytes(), pages, memory);
        others = new RowCache(budget.cacheBytes(), GRAIN, memory);
        filter = new ShardKeyFilter(budget.keyFilterBytes(), memory);
        hashes = new KeyHashes(table, record);
        table.setOverlay(accounts);
        pages.load(this::restore);
    }

    /** The filter's own pages have these keys already. */
    private void restore(List<byte[]> owners, List<Balance> balances) {
        long[] ownersHashes = new long[owners.size()];
        Arrays.setAll(ownersHashes, i -> StorageKeys.hash(owners.get(i)));
        accounts.prefetch(ownersHashes, ownersHashes.length, filter);
        for (int i = 0; i < ownersHashes.length; i++) {
            if (!accounts.restore(owners.get(i), ownersHashes[i], balances.get(i))) {
                byte[] row = balances.get(i).toRow(new FieldWriter());
                accounts.keep(owners.get(i), ownersHashes[i], row);
                table.put(owners.get(i), row);
            }
        }
    }

    /** No bytes if there is none. An account is read through {@link Accounts}. */
    public byte[] get(byte[] key) {
        RowKind kind = StorageKeys.kind(key);
        if (kind == RowKind.ACCOUNT) {
            throw new IllegalArgumentException("the table may lack an account's last changes");
        }
        byte[] value = isCached(kind) ? others.get(key) : null;
        if (value != null || !mayExist(key)) {
            return requireNonNullElse(value, NONE);
        }
        value = search(key);
        if (isCached(kind)) {
            others.missed();
            others.put(key, value);
        }
        return value;
    }

    /** In the table. */
    byte[] search(byte[] key) {
        byte[] value = requireNonNullElse(table.get(key), NONE);
        vainSearches += value.length == 0 ? 1 : 0;
        return value;
    }

    /** A row that is missing is an empty message. */
    public <M> M get(Parser<M> parser, byte[] key) {
        return Records.parse(parser, get(key));
    }

    /** An empty value deletes. */
    public void put(byte[] key, byte[] value) {
        RowKind kind = StorageKeys.kind(key);
        boolean existed = kind == RowKind.ACCOUNT ? keepAccount(key, value) : isCached(kind) && others.put(key, value);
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

    /** Returns whether it is known to have existed. */
    private boolean keepAccount(byte[] owner, byte[] row) {
        long hash = StorageKeys.hash(owner);
        int cell = accounts.index().find(owner, hash);
        boolean existed = cell != Cells.NONE && accounts.cells().exists(cell);
        accounts.keep(owner, hash, row);
        return existed;
    }

    /** Of a row that may be new. */
    void note(byte[] key) {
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

    /** The same for the first {@code count} hashes, whose misses of the processor's cache overlap. Closing must wait for the caller. */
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
        long hash = StorageKeys.hash(key);
        return StorageKeys.kind(key) == RowKind.ACCOUNT
                ? accountMayBeOnDisk(hash)
                : !others.mayHave(hash) && mayExist(hash);
    }

    boolean accountMayBeOnDisk(long hash) {
        return accounts.index().guess(hash) == Cells.NONE && mayExist(hash);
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

    /** How many searches of the table have found nothing since the last call. */
    public long takeVainSearches() {
        long since = vainSearches;
        vainSearches = 0;
        return since;
    }

    /** 1 or more once so many accounts have changed that a flush must begin. */
    public double fullness() {
        return accounts.fullness();
    }

    /**
     * Call it just before the table begins a flush.
     *
     * @param asRows something other than a start may read the files, and will look for each account in its own row
     */
    public void save(boolean asRows) {
        hashes.save();
        accounts.chooseRowsOrPages(!asRows && record.getFormat() >= KnownCommands.PAGES_FORMAT);
    }

    /** Whether some accounts' rows are out of date on disk, once the flush under way has ended. */
    public boolean hasPages() {
        return pages.exist();
    }

    ShardKeyFilter filter() {
        return filter;
    }

    Table table() {
        return table;
    }

    AccountCells accountCells() {
        return accounts;
    }

    Cache cacheOf(RowKind kind) {
        return kind == RowKind.ACCOUNT ? accounts : others;
    }

    /** Keys are many, and are hardly ever read again. */
    private static boolean isCached(RowKind kind) {
        return kind != RowKind.EXPIRING_KEY;
    }
}
