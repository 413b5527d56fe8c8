package dev.tallowpay.harness.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A timing wheel with millisecond slots. Nearly every timer is a timeout that is cancelled within a few
 * milliseconds, so setting and cancelling cost a few pointer writes and leave nothing behind.
 */
final class Timers {
    private static final long SLOT_NANOS = 1_000_000;

    /** One turn of the wheel outlasts the usual patience, so a caller who waits to retry is not looked at meanwhile. */
    private static final int SLOTS = 1 << 15;

    /** Something that can wait for one moment at a time. */
    abstract static class Timer {
        private Timer previous = this;
        private Timer next = this;
        private long dueAt;

        abstract void fire();

        final void cancel() {
            previous.next = next;
            next.previous = previous;
            previous = this;
            next = this;
        }

        private void insertBefore(Timer head) {
            previous = head.previous;
            next = head;
            previous.next = this;
            head.previous = this;
        }
    }

    private final Timer[] slots = new Timer[SLOTS];
    private final Timer firing = of(() -> {});
    private long currentSlot;

    Timers(long now) {
        Arrays.setAll(slots, _ -> of(() -> {}));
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
        timer.insertBefore(head(Math.max(currentSlot, Math.floorDiv(dueAt, SLOT_NANOS))));
    }

    void advance(long now) {
        for (long last = Math.floorDiv(now, SLOT_NANOS); currentSlot < last; ) {
            // A timer that is set for the past while this slot fires must land in the next one.
            fire(head(currentSlot++), now);
        }
        fire(head(currentSlot), now);
    }

    /** The timers of this kind that are set. Not to be called while timers fire. */
    <T extends Timer> List<T> waiting(Class<T> kind) {
        List<T> found = new ArrayList<>();
        for (Timer head : slots) {
            for (Timer timer = head.next; !timer.equals(head); timer = timer.next) {
                if (kind.isInstance(timer)) {
                    found.add(kind.cast(timer));
                }
            }
        }
        return found;
    }

    @SuppressWarnings("ReferenceEquality") // A list ends where it comes back to its own head.
    private void fire(Timer head, long now) {
        firing.insertBefore(head);
        head.cancel();
        while (firing.next != firing) {
            Timer timer = firing.next;
            timer.cancel();
            if (timer.dueAt <= now) {
                timer.fire();
            } else {
                timer.insertBefore(head);
            }
        }
    }

    private Timer head(long slot) {
        return slots[(int) (slot & SLOTS - 1)];
    }
}
