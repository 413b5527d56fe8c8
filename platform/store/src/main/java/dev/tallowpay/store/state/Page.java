package dev.tallowpay.store.state;

import dev.tallowpay.store.api.StoreLimits;
import java.util.ArrayList;
import java.util.List;

/** Collects items up to the caller's limit and the store's. */
final class Page<T> {
    private final List<T> items = new ArrayList<>();
    private final long limit;
    private int bytes;

    /** The limit is unsigned, as on the wire. */
    Page(int limit) {
        this.limit = Math.min(Integer.toUnsignedLong(limit), StoreLimits.PAGE_ITEMS);
    }

    /** How many more items it may take. */
    long room() {
        return limit - items.size();
    }

    boolean isFull() {
        return items.size() >= limit || bytes >= StoreLimits.PAGE_BYTES;
    }

    void add(T item, int itemBytes) {
        items.add(item);
        bytes += itemBytes;
    }

    List<T> items() {
        return items;
    }
}
