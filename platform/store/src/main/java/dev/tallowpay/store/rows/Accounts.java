package dev.tallowpay.store.rows;

import static dev.tallowpay.store.rows.Cells.NONE;
import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes owners' accounts, by their {@linkplain StorageKeys#owner keys} and those keys' {@linkplain
 * StorageKeys#hash hashes}. The current account is the one that was last sought. Any other use of an account, here or
 * through {@link Rows}, leaves none current.
 */
public final class Accounts {
    private final Rows rows;
    private final Table table;
    private final AccountCells inMemory;
    private final Cells cells;
    private final CellIndex index;
    private final FieldWriter writer = new FieldWriter();

    // The current account.
    private byte @Nullable [] owner;
    private long hash;
    private int cell;
    private boolean exists;
    private long amount;
    private long carried;
    private long held;
    private long sequence;

    public Accounts(Rows rows) {
        this.rows = rows;
        table = rows.table();
        inMemory = rows.accountCells();
        cells = inMemory.cells();
        index = inMemory.index();
    }

    public Balance get(byte[] key, long openingCredit) {
        seek(key, StorageKeys.hash(key), openingCredit);
        owner = null;
        return balance();
    }

    /** It reads nothing from the table. */
    public void put(byte[] key, Balance balance) {
        locate(key, StorageKeys.hash(key));
        take(balance);
        store();
        owner = null;
    }

    /** Makes this account the current one. It creates nothing. */
    public void seek(byte[] key, long keyHash, long openingCredit) {
        locate(key, keyHash);
        if (exists) {
            amount = cells.amount(cell);
            carried = 0;
            held = cells.held(cell);
            sequence = cells.sequence(cell);
        } else {
            load(key, openingCredit);
        }
    }

    public long amount() {
        return amount;
    }

    public long held() {
        return held;
    }

    public long sequence() {
        return sequence;
    }

    /** Changes the current account, and raises its sequence. It stays current. */
    public void post(long change, long heldChange) {
        long carries = Balance.carries(amount, carried, change);
        amount += change - carries * Balance.CARRY;
        carried += carries;
        held += heldChange;
        sequence++;
        store();
    }

    /** A hint for any thread. */
    public boolean mayBeOnDisk(long keyHash) {
        return rows.accountMayBeOnDisk(keyHash);
    }

    /** The same for the first {@code count} hashes, whose misses of the processor's cache overlap. Closing must wait for the caller. */
    public void mayBeOnDisk(long[] hashes, int count, boolean[] answers) {
        long[] guesses = new long[count];
        index.guess(hashes, count, guesses);
        for (int i = 0; i < count; i++) {
            answers[i] = guesses[i] == NONE && rows.mayExist(hashes[i]);
        }
    }

    /** Brings these accounts into the processor's cache. */
    public void prefetch(long[] hashes, int count) {
        inMemory.prefetch(hashes, count, rows.filter());
    }

    private void locate(byte[] key, long keyHash) {
        owner = key;
        hash = keyHash;
        cell = index.find(key, keyHash);
        exists = cell != NONE && cells.exists(cell);
    }

    private void load(byte[] key, long openingCredit) {
        byte[] row = Rows.NONE;
        if (cell == NONE && rows.mayExist(hash)) {
            row = rows.search(key);
            inMemory.missed();
            cell = inMemory.load(key, hash, row);
        }
        exists = row.length > 0;
        if (exists) {
            take(Balance.ofRow(row));
        } else {
            take(new Balance(Parties.isShopper(key) ? openingCredit : 0, 0, 0, 0));
        }
    }

    private void store() {
        byte[] key = requireNonNull(owner, "no account is current");
        cell = carried == 0 ? inMemory.toChange(cell, key, hash) : NONE;
        if (!exists) {
            create(key);
        }
        if (cell == NONE) {
            storeAsRow(key);
            return;
        }
        cells.set(cell, amount, held, sequence);
        if (table.isWatched()) {
            table.tellWatcher(key, balance().toRow(writer));
        }
    }

    private void create(byte[] key) {
        rows.note(key);
        exists = true;
        if (cell != NONE) {
            cells.setExists(cell, true);
        }
    }

    private void storeAsRow(byte[] key) {
        byte[] row = balance().toRow(writer);
        cell = inMemory.keep(key, hash, row);
        table.put(key, row);
    }

    private void take(Balance balance) {
        amount = balance.amount();
        carried = balance.carried();
        held = balance.held();
        sequence = balance.sequence();
    }

    private Balance balance() {
        return new Balance(amount, carried, held, sequence);
    }
}
