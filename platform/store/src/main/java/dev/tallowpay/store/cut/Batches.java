package dev.tallowpay.store.cut;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Splits a set that may not fit in memory. Offer all of it before each batch is taken; each member comes in exactly one. */
final class Batches<T> {
    private final Comparator<T> order;
    private final long most;
    private NavigableSet<T> next;
    private @Nullable T lastTaken;

    Batches(Comparator<T> order, long most) {
        this.order = order;
        this.most = most;
        next = new TreeSet<>(order);
    }

    void offer(T member) {
        if ((lastTaken == null || order.compare(member, lastTaken) > 0) && next.add(member) && next.size() > most) {
            next.pollLast();
        }
    }

    /** Empty once all have been taken. */
    Set<T> take() {
        NavigableSet<T> batch = next;
        next = new TreeSet<>(order);
        if (!batch.isEmpty()) {
            lastTaken = batch.last();
        }
        return batch;
    }
}
