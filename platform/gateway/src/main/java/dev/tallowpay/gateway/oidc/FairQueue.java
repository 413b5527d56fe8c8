package dev.tallowpay.gateway.oidc;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue whose senders take turns. When it is full, whoever has most in it loses. A sender is a path, such as an
 * address and then a connection, and both rules hold at each step of it. Thread-safe.
 */
final class FairQueue<T> {
    /** A flood must not make each newcomer search all senders for the longest. */
    private static final int SAMPLE = 16;

    private final long capacity;
    private final ToIntFunction<T> weigher;
    private final Group root = new Group();
    private long weight;
    private boolean woken;

    FairQueue(long capacity, ToIntFunction<T> weigher) {
        this.capacity = capacity;
        this.weigher = weigher;
    }

    /** Returns the items that there is no room for, which may include this one. All senders must have one length. */
    synchronized List<T> offer(List<?> sender, T item) {
        List<T> dropped = new ArrayList<>();
        while (weight + weigher.applyAsInt(item) > capacity) {
            T loser = root.makeRoomFor(sender, 0);
            if (loser == null) {
                dropped.add(item);
                return dropped;
            }
            weight -= weigher.applyAsInt(loser);
            dropped.add(loser);
        }
        root.add(sender, 0, item);
        weight += weigher.applyAsInt(item);
        notifyAll();
        return dropped;
    }

    /** Null if nothing comes within that time, and perhaps sooner. */
    synchronized @Nullable T poll(long timeoutNanos) throws InterruptedException {
        if (isEmpty() && !woken) {
            TimeUnit.NANOSECONDS.timedWait(this, timeoutNanos);
        }
        woken = false;
        if (isEmpty()) {
            return null;
        }
        T item = root.takeNext();
        weight -= weigher.applyAsInt(item);
        return item;
    }

    /** Ends the wait of the current {@link #poll}, or else of the next. */
    synchronized void wake() {
        woken = true;
        notifyAll();
    }

    synchronized List<T> removeIf(Predicate<T> leaves) {
        List<T> removed = new ArrayList<>();
        root.removeIf(item -> leaves.test(item) && removed.add(item));
        removed.forEach(item -> weight -= weigher.applyAsInt(item));
        return removed;
    }

    synchronized boolean isEmpty() {
        return root.size == 0;
    }

    /** The senders whose paths begin alike. It has either members or items, and no member is empty. */
    private final class Group {
        private final LinkedHashMap<Object, Group> members = new LinkedHashMap<>(2);
        private final ArrayDeque<T> items = new ArrayDeque<>(1);
        private @Nullable Object latelyLongest;
        private int size;

        void add(List<?> sender, int step, T item) {
            size++;
            if (step == sender.size()) {
                items.add(item);
                return;
            }
            Object name = sender.get(step);
            members.computeIfAbsent(name, _ -> new Group()).add(sender, step + 1, item);
            if (sizeOf(name) > sizeOf(latelyLongest)) {
                latelyLongest = name;
            }
        }

        T takeNext() {
            size--;
            Map.Entry<Object, Group> next = members.pollFirstEntry();
            if (next == null) {
                return items.remove();
            }
            if (next.getValue().size > 1) {
                members.put(next.getKey(), next.getValue());
            }
            return next.getValue().takeNext();
        }

        /** Takes an item from somebody who has more than the sender would, if there is one. */
        @Nullable
        T makeRoomFor(List<?> sender, int step) {
            if (members.isEmpty()) {
                return null;
            }
            Object name = sender.get(step);
            if (sizeOf(longest()) > sizeOf(name) + 1) {
                return takeFromLongest();
            }
            Group own = members.get(name);
            T loser = own == null ? null : own.makeRoomFor(sender, step + 1);
            size -= loser == null ? 0 : 1;
            return loser;
        }

        private T takeFromLongest() {
            size--;
            if (members.isEmpty()) {
                return items.removeLast();
            }
            Object name = longest();
            return requireNonNull(sizeOf(name) == 1 ? members.remove(name) : members.get(name))
                    .takeFromLongest();
        }

        void removeIf(Predicate<T> leaves) {
            items.removeIf(leaves);
            size = items.size();
            members.values().removeIf(member -> {
                member.removeIf(leaves);
                size += member.size;
                return member.size == 0;
            });
        }

        private Object longest() {
            return Stream.concat(members.keySet().stream().limit(SAMPLE), Stream.ofNullable(latelyLongest))
                    .max(Comparator.comparingInt(this::sizeOf))
                    .orElseThrow();
        }

        private int sizeOf(@Nullable Object name) {
            Group member = members.get(name);
            return member == null ? 0 : member.size;
        }
    }
}
