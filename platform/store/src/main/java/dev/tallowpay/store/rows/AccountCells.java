package dev.tallowpay.store.rows;

import static dev.tallowpay.store.rows.Cells.NONE;

import dev.tallowpay.store.table.Overlay;
import dev.tallowpay.store.table.StorageKeys;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;

/**
 * The accounts that are in memory. See journal/account-cells.md. The cell of each is in one of four states:
 *
 * <ul>
 *   <li><em>Clean</em>: the table has the same. It may be evicted.
 *   <li><em>Changed</em> since a flush last began. It is changed again in place.
 *   <li><em>Paged</em>: the table has the same only in one of its {@link AccountPages}, so it must stay.
 *   <li><em>Frozen</em>: a flush is reading it. To be changed, the account moves to a new cell, so the two threads never
 *       wait for each other.
 * </ul>
 *
 * An account may be refused a cell, and one with a carry never has one. It is then written to the table like any row.
 */
final class AccountCells implements Overlay, Cache {
    /** A start reads all pages, in about half a second at most. */
    private static final int MOST_PAGED = 3_000_000;

    /** Well before the memory asks for a flush, which only rows would relieve. */
    private static final double ROWS_FROM_FULLNESS = 0.5;

    /** While fewer than one cell in so many have changed, their rows cost next to nothing. */
    private static final int FEW_IN = 512;

    private final Cells cells;
    private final AccountPages pages;
    private final CellIndex index;
    private final CellSet clean;
    private CellSet changed;
    private CellSet frozen;

    /** Cells that only the flush still needs. */
    private final CellSet retired;

    /** Those whose rows are out of date, unless the flush under way writes them. */
    private ChangedCells changes;

    private ChangedCells flushing;

    /** Of the flush that is about to begin, or under way. */
    private boolean writesRows = true;

    /** An account has been written as a row, which an older page would undo at a start. */
    private boolean pagesAreOutdated;

    /** Until one is left out or evicted, an account that has no cell is still as it was at the start. */
    private boolean forgotNone = true;

    private long misses;
    private long[] guesses = {};

    /** Keeps the compiler from dropping a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    AccountCells(long budgetBytes, AccountPages pages, Arena memory) {
        this.pages = pages;
        cells = new Cells(budgetBytes, memory);
        index = new CellIndex(cells, memory);
        clean = new CellSet(cells.most());
        changed = new CellSet(cells.most());
        frozen = new CellSet(cells.most());
        retired = new CellSet(cells.most());
        changes = new ChangedCells(cells);
        flushing = new ChangedCells(cells);
    }

    /** Only a cell that {@link #toChange} has returned may be set. */
    Cells cells() {
        return cells;
    }

    CellIndex index() {
        return index;
    }

    /** Brings these accounts into the processor's cache, a step at a time for all of them, so that the misses overlap. */
    void prefetch(long[] hashes, int count, ShardKeyFilter forTheOthers) {
        guess(hashes, count);
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += guesses[i] == NONE ? forTheOthers.wordOf(hashes[i]) : cells.amount((int) guesses[i]);
        }
        for (int i = 0; i < count; i++) {
            int cell = Math.max(0, (int) guesses[i]);
            sum += changed.wordOf(cell) + clean.wordOf(cell);
        }
        prefetched = sum;
    }

    private void guess(long[] hashes, int count) {
        guesses = guesses.length < count ? new long[count] : guesses;
        index.guess(hashes, count, guesses);
    }

    /**
     * Returns the cell in which an account may be changed; or {@link Cells#NONE}, and then it must be {@linkplain #keep
     * kept} as a row.
     *
     * @param cell the one that it has, if any
     */
    int toChange(int cell, byte[] owner, long hash) {
        return cell != NONE && changed.has(cell) ? cell : firstChange(cell, owner, hash);
    }

    private int firstChange(int cell, byte[] owner, long hash) {
        int usable = cell;
        if (cell == NONE) {
            usable = add(owner, hash);
        } else if (clean.has(cell)) {
            clean.remove(cell);
        } else if (!frozen.has(cell)) {
            changed.add(cell);
            return cell;
        } else if (makeRoomFor(owner)) {
            usable = cells.add(owner);
            index.replace(hash, cell, usable);
            retire(cell, owner);
        } else {
            return NONE;
        }
        if (usable != NONE) {
            changed.add(usable);
            changes.add(usable, owner);
        }
        return usable;
    }

    /** Takes note of a row that the table is about to be given, as {@link #load} does. */
    int keep(byte[] owner, long hash, byte[] row) {
        pagesAreOutdated = true;
        int old = index.find(owner, hash);
        if (old != NONE) {
            drop(old, owner, hash);
        }
        int cell = load(owner, hash, row);
        forgotNone &= cell != NONE;
        return cell;
    }

    /** Takes the table's row of an account that has no cell. It is empty if there is none. Returns its cell, if it gets one. */
    int load(byte[] owner, long hash, byte[] row) {
        Balance balance = Balance.ofRow(row);
        int cell = balance.carried() == 0 ? add(owner, hash) : NONE;
        if (cell == NONE) {
            return NONE;
        }
        clean.add(cell);
        if (row.length > 0) {
            cells.set(cell, balance.amount(), balance.held(), balance.sequence());
        } else {
            cells.setExists(cell, false);
        }
        return cell;
    }

    /** 1 or more once a flush must begin. While that runs as many may change again, and a third of the cells stay clean. */
    double fullness() {
        return 3.0 * changes.cellCount() / cells.most();
    }

    @Override
    public Layer changed() {
        return changes;
    }

    /** Call it just before the table begins a flush. */
    void chooseRowsOrPages(boolean mayPage) {
        writesRows = !mayPage
                || pagesAreOutdated
                || changed.size() < cells.most() / FEW_IN
                || fullness() >= ROWS_FROM_FULLNESS
                || pages.accounts() + changed.size() > Math.min(MOST_PAGED, cells.most() / 2);
        if (writesRows) {
            pages.deleteAll();
            pagesAreOutdated = false;
        }
    }

    @Override
    public Layer beginFlush() {
        if (!writesRows) {
            CellSet none = frozen;
            frozen = changed;
            changed = none;
            return pages.add(cells, frozen);
        }
        ChangedCells full = changes;
        full.list();
        changes = flushing;
        flushing = full;
        changed.clear();
        frozen.addAll(full.members());
        return full;
    }

    @Override
    public void endFlush() {
        if (writesRows) {
            frozen.removeAll(retired);
            clean.addAll(frozen);
            flushing.clear();
        }
        frozen.clear();
        cells.free(retired);
    }

    /** Takes an account from a page, at a start. Returns false if it gets no cell, and must be {@linkplain #keep kept} as a row. */
    boolean restore(byte[] owner, long hash, Balance balance) {
        int cell = index.find(owner, hash);
        if (cell == NONE) {
            cell = add(owner, hash);
            if (cell == NONE) {
                return false;
            }
            changes.add(cell, owner);
        } else if (clean.has(cell)) {
            return false;
        }
        cells.set(cell, balance.amount(), balance.held(), balance.sequence());
        return true;
    }

    /** A row had to be sought in the table. */
    void missed() {
        misses++;
    }

    @Override
    public long misses() {
        return misses;
    }

    @Override
    public boolean offer(List<byte[]> keys, List<byte[]> values) {
        long[] hashes = new long[keys.size()];
        Arrays.setAll(hashes, i -> StorageKeys.hash(keys.get(i)));
        guess(hashes, hashes.length);
        for (int i = 0; i < hashes.length; i++) {
            byte[] owner = keys.get(i);
            if (!forgotNone || cells.room() < Cells.neededFor(owner)) {
                return false;
            }
            if (index.find(owner, hashes[i]) == NONE) {
                load(owner, hashes[i], values.get(i));
            }
        }
        return true;
    }

    private int add(byte[] owner, long hash) {
        if (!Cells.canName(owner) || !makeRoomFor(owner)) {
            return NONE;
        }
        int cell = cells.add(owner);
        if (index.add(hash, cell)) {
            return cell;
        }
        cells.free(cell, owner);
        return NONE;
    }

    private boolean makeRoomFor(byte[] owner) {
        int needed = Cells.neededFor(owner);
        while (cells.room() < needed && clean.size() > 0) {
            int cell = clean.take();
            byte[] evicted = cells.owner(cell);
            index.remove(StorageKeys.hash(evicted), cell);
            cells.free(cell, evicted);
            forgotNone = false;
        }
        return cells.room() >= needed;
    }

    private void drop(int cell, byte[] owner, long hash) {
        index.remove(hash, cell);
        if (frozen.has(cell)) {
            retire(cell, owner);
            return;
        }
        if (changed.has(cell)) {
            changed.remove(cell);
        } else if (clean.has(cell)) {
            clean.remove(cell);
        }
        changes.remove(cell);
        cells.free(cell, owner);
    }

    private void retire(int cell, byte[] owner) {
        changes.remove(cell);
        cells.collect(cell, owner, retired);
    }
}
