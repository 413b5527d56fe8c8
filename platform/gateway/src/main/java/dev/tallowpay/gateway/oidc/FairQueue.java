package dev.tallowpay.gateway.oidc;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A bounded queue whose senders take turns. When it is full, whoever has most in it loses. Thread-safe. */
final class FairQueue<T> {
    private final int capacity;
    private final LinkedHashMap<Object, ArrayDeque<T>> lines = new LinkedHashMap<>();
    private int size;

    FairQueue(int capacity) {
        this.capacity = capacity;
    }

    /** Returns the item that there is no room for, which may be this one, or null. */
    synchronized @Nullable T offer(Object sender, T item) {
        T dropped = null;
        if (size == capacity) {
            ArrayDeque<T> own = lines.get(sender);
            // A flood's own items end here, without a search.
            if ((own == null ? 1 : own.size() + 1) * lines.size() >= size) {
                return item;
            }
            dropped = Collections.max(lines.values(), Comparator.comparingInt(ArrayDeque::size))
                    .removeLast();
            size--;
        }
        lines.computeIfAbsent(sender, _ -> new ArrayDeque<>(2)).add(item);
        size++;
        notifyAll();
        return dropped;
    }

    /** Null if nothing comes within that time, and perhaps sooner. */
    synchronized @Nullable T poll(long timeoutNanos) throws InterruptedException {
        if (size == 0) {
            TimeUnit.NANOSECONDS.timedWait(this, timeoutNanos);
        }
        if (size == 0) {
            return null;
        }
        Map.Entry<Object, ArrayDeque<T>> line = requireNonNull(lines.pollFirstEntry());
        T item = line.getValue().remove();
        size--;
        if (!line.getValue().isEmpty()) {
            lines.put(line.getKey(), line.getValue());
        }
        return item;
    }
}
