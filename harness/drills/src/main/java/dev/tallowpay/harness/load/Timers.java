package dev.tallowpay.harness.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A timing wheel with millisecond slots. Nearly every timer is a timeout that is cancelled within a few milliseconds, but
 * in an overload millions wait for seconds. So a slot is an array and no linked list: no timer touches another, and the
 * collector need not follow a chain through them all.
 */
final class Timers {
    private static final long SLOT_NANOS = 1_000_000;

    /** One turn of the wheel outlasts the usual patience, so a caller who waits to retry is not looked at meanwhile. */
    private static final int SLOTS = 1 << 15;

    /** Something that can wait for one moment at a time. */
    abstract static class Timer {
        private @Nullable Slot slot;
        private int place;
        private long dueAt;

        abstract void fire();

        final void cancel() {
            if (slot != null) {
                slot.timers[place] = null;
                slot = null;
            }
        }
    }

    private static final class Slot {
        @Nullable
        Timer[] timers = new Timer[16];

        int size;

        void add(Timer timer) {
            if (size == timers.length) {
                timers = Arrays.copyOf(timers, 2 * size);
            }
            timer.slot = this;
            timer.place = size;
            timers[size++] = timer;
        }
    }

    private final @Nullable Slot[] slots = new Slot[SLOTS];
    private long currentSlot;

    Timers(long now) {
        currentSlot = Math.floorDiv(now, SLOT_NANOS);
    }

    static Timer of(Runnable task) {
        return new Timer() {
            @Override
            void fire() {
                task.run();
            }
        };
    }

    /** The timer never fires early, and never from within this call. */
    void set(Timer timer, long dueAt) {
        timer.cancel();
        timer.dueAt = dueAt;
        add(timer, index(Math.max(currentSlot, Math.floorDiv(dueAt, SLOT_NANOS))));
    }

    void advance(long now) {
        for (long last = Math.floorDiv(now, SLOT_NANOS); currentSlot < last; ) {
            // A timer that is set for the past while this slot fires must land in the next one.
            fire(index(currentSlot++), now);
        }
        fire(index(currentSlot), now);
    }

    /** The timers of this kind that are set. Not to be called while timers fire. */
    <T extends Timer> List<T> waiting(Class<T> kind) {
        List<T> found = new ArrayList<>();
        for (Slot slot : slots) {
            for (int place = 0; slot != null && place < slot.size; place++) {
                if (kind.isInstance(slot.timers[place])) {
                    found.add(kind.cast(slot.timers[place]));
                }
            }
        }
        return found;
    }

    private void add(Timer timer, int index) {
        Slot slot = slots[index];
        if (slot == null) {
            slot = new Slot();
            slots[index] = slot;
        }
        slot.add(timer);
    }

    private void fire(int index, long now) {
        Slot slot = slots[index];
        slots[index] = null;
        for (int place = 0; slot != null && place < slot.size; place++) {
            Timer timer = slot.timers[place];
            if (timer == null) {
                continue;
            }
            timer.cancel();
            if (timer.dueAt <= now) {
                timer.fire();
            } else {
                add(timer, index);
            }
        }
    }

    private static int index(long slot) {
        return (int) (slot & SLOTS - 1);
    }
}
