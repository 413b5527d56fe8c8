package dev.tallowpay.harness.load;

import java.util.Arrays;

/**
 * A timing wheel with millisecond slots. Nearly every timer is a timeout that is cancelled within a few
 * milliseconds, so setting and cancelling cost a few pointer writes and leave nothing behind.
 */
final class Timers {
    private static final long SLOT_NANOS = 1_000_000;
    private static final int SLOTS = 1 << 12;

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
