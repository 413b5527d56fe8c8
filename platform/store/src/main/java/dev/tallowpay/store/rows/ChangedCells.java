package dev.tallowpay.store.rows;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.table.Overlay;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.WriteBuffer.Write;
import java.util.Arrays;
import java.util.function.Consumer;

/** The accounts that changed between two flushes of rows, by their slots. Once it is {@linkplain #list listed}, visiting changes nothing. */
final class ChangedCells implements Overlay.Layer {
    private static final int[] NO_CELLS = {};

    @SuppressWarnings("ArrayRecordComponent")
    private record Row(byte[] key, byte[] value) implements Write {}

    private final Cells cells;
    private final CellSet members;

    /** These keep a cell that has been removed, and may since have been used again. */
    private final int[][] slots = new int[Placement.SLOTS][];

    private final int[] sizes = new int[Placement.SLOTS];

    /** Slots and cells. They join their lists together, so that their misses of the processor's cache overlap. */
    private final long[] unlisted = new long[512];

    private int unlistedCount;
    private int cellCount;

    ChangedCells(Cells cells) {
        this.cells = cells;
        members = new CellSet(cells.most());
        Arrays.fill(slots, NO_CELLS);
    }

    /** With the further cells of long names, and those that were removed. */
    int cellCount() {
        return cellCount;
    }

    CellSet members() {
        return members;
    }

    void add(int cell, byte[] owner) {
        members.add(cell);
        unlisted[unlistedCount] = (long) StorageKeys.slot(owner) << Integer.SIZE | cell;
        if (++unlistedCount == unlisted.length) {
            list();
        }
        cellCount += Cells.neededFor(owner);
    }

    /** Call it before another thread visits. */
    void list() {
        if (unlistedCount == 0) {
            return;
        }
        for (int i = 0; i < unlistedCount; i++) {
            int slot = (int) (unlisted[i] >>> Integer.SIZE);
            int size = sizes[slot]++;
            if (size == slots[slot].length) {
                slots[slot] = Arrays.copyOf(slots[slot], Math.max(16, 2 * size));
            }
            slots[slot][size] = (int) unlisted[i];
        }
        unlistedCount = 0;
    }

    /** If it is here. */
    void remove(int cell) {
        if (members.has(cell)) {
            members.remove(cell);
        }
    }

    @Override
    public void visit(int bucket, Consumer<Write> visitor) {
        list();
        int slot = StorageKeys.slotIfOf(bucket, RowKind.ACCOUNT);
        if (slot < 0 || sizes[slot] == 0) {
            return;
        }
        int[] changed = slots[slot];
        // In a loop of their own, these misses of the processor's cache overlap.
        int[] slotsNow = new int[sizes[slot]];
        for (int i = 0; i < slotsNow.length; i++) {
            slotsNow[i] = cells.slot(changed[i]);
        }
        FieldWriter writer = new FieldWriter();
        for (int i = 0; i < slotsNow.length; i++) {
            int cell = changed[i];
            if (slotsNow[i] == slot && members.has(cell)) {
                Balance balance = new Balance(cells.amount(cell), 0, cells.held(cell), cells.sequence(cell));
                visitor.accept(new Row(cells.owner(cell), balance.toRow(writer)));
            }
        }
    }

    void clear() {
        for (int slot = 0; slot < slots.length; slot++) {
            // Bursts may come to one slot after another, and arrays that were all kept would add up.
            if (slots[slot].length > 4 * sizes[slot]) {
                slots[slot] = NO_CELLS;
            }
        }
        Arrays.fill(sizes, 0);
        members.clear();
        unlistedCount = 0;
        cellCount = 0;
    }
}
