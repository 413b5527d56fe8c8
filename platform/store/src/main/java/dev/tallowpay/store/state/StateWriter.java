package dev.tallowpay.store.state;

import dev.tallowpay.files.Folders;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.Cart;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.commands.Carts;
import dev.tallowpay.store.commands.Shelves;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.rows.Accounts;
import dev.tallowpay.store.rows.Balance;
import dev.tallowpay.store.rows.ExpiringKeys;
import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.Feed;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.ShardFeeds;
import dev.tallowpay.store.table.StorageKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Makes a checkpoint from its contents, without a log. The same calls give the same state. Its memory does not grow with
 * the rows and the history, and any method throws {@link UncheckedIOException} if the disk fails.
 */
public final class StateWriter implements AutoCloseable {
    private static final MemoryBudget MEMORY = MemoryBudget.forHeap(128 << 20);

    /** Old entries are short, and a full segment of them would not fit the smallest heaps. */
    private static final int SEGMENT_ITEMS = 100_000;

    private final Database database;
    private final Arena memory;
    private final Storage storage;
    private final ShardFeeds feeds;
    private final Accounts accounts;
    private final ExpiringKeys expiring;
    private int unsealed;

    private StateWriter(Database database, Arena memory, Storage storage) {
        this.database = database;
        this.memory = memory;
        this.storage = storage;
        feeds = new ShardFeeds(storage.table());
        accounts = new Accounts(storage.rows());
        expiring = new ExpiringKeys(storage.rows(), feeds, storage.record());
    }

    /** {@code position} is what the group's record is to say of the log. */
    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the rest.
    public static StateWriter create(Path folder, ShardId id, GroupRecord position) throws IOException {
        Folders.create(folder);
        Database database = Database.open(folder, MEMORY);
        Arena memory = Arena.ofShared();
        try {
            Storage storage = Storage.open(folder, database, id, MEMORY, memory, Histories.LOCAL);
            storage.record().mergeFrom(position);
            return new StateWriter(database, memory, storage);
        } catch (IOException e) {
            memory.close();
            database.close();
            throw e;
        }
    }

    public void addAccount(Party owner, Account account) {
        accounts.put(
                StorageKeys.owner(owner),
                new Balance(account.getBalance(), account.getCarried(), account.getHeld(), account.getSequence()));
        flushIfDue();
    }

    public void addCart(Party shopper, Cart cart) {
        new Carts(storage.rows()).put(StorageKeys.owner(shopper), cart);
        flushIfDue();
    }

    /** One without stock. */
    public void addProduct(Party merchant, Product product) {
        storage.rows()
                .put(
                        Shelves.rowOf(StorageKeys.owner(merchant), product.getSku()),
                        ProductRecord.newBuilder().setProduct(product).build().toByteArray());
        flushIfDue();
    }

    /** An owner's entries must come in order. */
    public void addEntry(Party owner, long sequence, Entry entry) {
        storage.recent()
                .addEntry(
                        StorageKeys.owner(owner),
                        sequence,
                        entry.hasKey() ? serialOf(entry.getKey()) : null,
                        FlatEntry.of(entry));
        sealIfDue();
    }

    /** One that is kept for good, and has no entry. */
    public void addKey(Party owner, SettledKey key) {
        storage.recent().addKey(StorageKeys.owner(owner), serialOf(key.getKey()), key);
        sealIfDue();
    }

    /** It is kept for a whole day from now. */
    public void addExpiringKey(Party owner, SettledKey key) {
        expiring.add(StorageKeys.owner(owner), serialOf(key.getKey()), key);
        flushIfDue();
    }

    /** Begins a stream of the outbox, and returns where its notices go. */
    public Consumer<Notice> addStream(int destination, long acknowledgedThrough) {
        Feed stream = feeds.open(StorageKeys.outbox(destination));
        stream.beginAfter(acknowledgedThrough);
        return notice -> {
            stream.append(notice.toByteString());
            flushIfDue();
        };
    }

    /** One of the {@link StorageKeys} that belong to no owner. */
    public void addGroupRow(byte[] key, byte[] value) {
        storage.table().put(key, value);
    }

    /** Makes all so far durable. */
    public void finish() {
        storage.recent().sealIfItHas(_ -> true);
        flush();
    }

    @Override
    public void close() {
        storage.history().close();
        memory.close();
        database.close();
    }

    private void sealIfDue() {
        long open = storage.record().getOpenSegment();
        storage.recent().sealIfDue();
        if (++unsealed == SEGMENT_ITEMS || storage.record().getOpenSegment() > open) {
            finish();
            unsealed = 0;
        }
    }

    private void flushIfDue() {
        if (storage.fullness(MEMORY.bufferBytes()) >= 1) {
            flush();
        }
    }

    private void flush() {
        feeds.save();
        // No command is on its way that could need a sealed segment in memory.
        storage.recent().noteSearched(OptionalLong.empty());
        Storage.Flush flush = storage.beginFlush(true);
        try {
            flush.write();
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
        storage.endFlush(flush);
        storage.recent().trim();
    }

    private static byte[] serialOf(Key key) {
        return Names.serial(key.getText()).toByteArray();
    }
}
