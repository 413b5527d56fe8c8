package dev.tallowpay.store.recent;

import dev.tallowpay.store.api.Placement;
import java.lang.foreign.Arena;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** The addresses of a segment's items, by slot. Adding one is an append; the thread that seals puts them in order. */
final class SlotOrder {
    private final int[] sizes = new int[Placement.SLOTS];
    private final int[] ends = new int[Placement.SLOTS];

    /** Of the first {@link #noted} items. It is the applying thread's, and only a move makes it catch up. */
    private final BitSet slots = new BitSet();

    private int noted;

    private final Arena memory;

    /** Each is a slot and an address. */
    private LongBuffer added;

    private IntBuffer bySlot = IntBuffer.allocate(0);
    private int count;
    private boolean dealt;

    SlotOrder(Arena memory) {
        this.memory = memory;
        added = OffHeap.longs(memory, 256);
    }

    void add(int slot, int address) {
        if (count == added.capacity()) {
            added = OffHeap.doubled(memory, added);
        }
        added.put(count++, (long) slot << Integer.SIZE | address);
    }

    boolean has(int slot) {
        for (; noted < count; noted++) {
            slots.set(slotOf(added.get(noted)));
        }
        return slots.get(slot);
    }

    /** Once adding has stopped. They rise, unless the caller has put them in another order. */
    IntBuffer of(int slot) {
        if (!dealt) {
            deal();
        }
        return bySlot.slice(ends[slot] - sizes[slot], sizes[slot]);
    }

    void clear() {
        slots.clear();
        noted = 0;
        count = 0;
        dealt = false;
    }

    private void deal() {
        bySlot = bySlot.capacity() < count ? OffHeap.ints(memory, added.capacity()) : bySlot;
        Arrays.fill(sizes, 0);
        for (int i = 0; i < count; i++) {
            sizes[slotOf(added.get(i))]++;
        }
        ends[0] = 0;
        for (int slot = 1; slot < Placement.SLOTS; slot++) {
            ends[slot] = ends[slot - 1] + sizes[slot - 1];
        }
        for (int i = 0; i < count; i++) {
            long item = added.get(i);
            bySlot.put(ends[slotOf(item)]++, (int) item);
        }
        dealt = true;
    }

    private static int slotOf(long item) {
        return (int) (item >>> Integer.SIZE);
    }
}
