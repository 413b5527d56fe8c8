package dev.tallowpay.rpc;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Values under ids that the table gives out. An id's low bits are its slot, so nothing is hashed or allocated. Ids count
 * upwards, and one that was removed finds nothing until the count has wrapped.
 */
final class IdTable<T> {
    private static final int LEAST_SLOTS = 16;

    private @Nullable Object[] values = new Object[LEAST_SLOTS];
    private int[] ids = new int[LEAST_SLOTS];
    private int size;
    private int nextId;

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    int add(T value) {
        if (2 * size >= ids.length) {
            grow();
        }
        while (values[slotOf(nextId)] != null) {
            nextId++;
        }
        put(nextId, value);
        size++;
        return nextId++;
    }

    @Nullable
    T remove(int id) {
        int slot = slotOf(id);
        T value = valueAt(slot);
        if (value == null || ids[slot] != id) {
            return null;
        }
        values[slot] = null;
        size--;
        return value;
    }

    /** Asks about each value once, and returns those removed. */
    List<T> removeIf(Predicate<T> unwanted) {
        List<T> removed = new ArrayList<>();
        for (int slot = 0; slot < ids.length; slot++) {
            T value = valueAt(slot);
            if (value != null && unwanted.test(value)) {
                removed.add(value);
                values[slot] = null;
                size--;
            }
        }
        return removed;
    }

    /** Ids that differ in their low bits still differ with one bit more. */
    private void grow() {
        @Nullable Object[] oldValues = values;
        int[] oldIds = ids;
        values = new Object[2 * oldIds.length];
        ids = new int[2 * oldIds.length];
        for (int slot = 0; slot < oldIds.length; slot++) {
            Object value = oldValues[slot];
            if (value != null) {
                put(oldIds[slot], value);
            }
        }
    }

    private void put(int id, Object value) {
        ids[slotOf(id)] = id;
        values[slotOf(id)] = value;
    }

    @SuppressWarnings("unchecked") // Only add puts values in.
    private @Nullable T valueAt(int slot) {
        return (T) values[slot];
    }

    private int slotOf(int id) {
        return id & (ids.length - 1);
    }
}
