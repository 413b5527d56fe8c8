package dev.tallowpay.harness.load.http;

import java.util.ArrayDeque;
import java.util.function.LongUnaryOperator;

/**
 * What one event loop has read from its sockets and not yet decoded. Reading is quick and decoding is not, so an answer
 * is dated when it is read: a device would not have waited while thousands of others looked at theirs.
 */
public final class Inbox {
    /** For each tick, so that the loop goes on reading and sending through a flood of answers. */
    private static final long SLICE_NANOS = 1_000_000;

    /** Input older than this is decoded at any cost. That bounds the queue, and shows a lagging generator as one. */
    private static final long LONGEST_WAIT_NANOS = 200_000_000;

    /** When some bytes came off the socket, and how long they had been under way. */
    public record Reading(long at, long onTheLinkNanos) {}

    private record Item(long readAt, Runnable decode) {}

    private final ArrayDeque<Item> items = new ArrayDeque<>();
    private final LongUnaryOperator onTheLinkNanos;

    /** {@code onTheLinkNanos} says, during a read at the given time, how long its bytes were seen to be on the link. */
    public Inbox(LongUnaryOperator onTheLinkNanos) {
        this.onTheLinkNanos = onTheLinkNanos;
    }

    /** Describes the read that is going on. */
    Reading reading() {
        long now = System.nanoTime();
        return new Reading(now, onTheLinkNanos.applyAsLong(now));
    }

    void add(long readAt, Runnable decode) {
        items.add(new Item(readAt, decode));
    }

    /** To be called at the start of every tick. */
    public void work(long now) {
        for (Item next = items.peek(); next != null; next = items.peek()) {
            if (System.nanoTime() - now > SLICE_NANOS && now - next.readAt() < LONGEST_WAIT_NANOS) {
                return;
            }
            items.remove().decode().run();
        }
    }
}
