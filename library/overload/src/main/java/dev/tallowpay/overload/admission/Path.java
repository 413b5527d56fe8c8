package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.ByteAllowance;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.WaitQueue;
import java.time.Duration;
import java.util.BitSet;

/** The way to one shard: whether it is closed, and who waits for it. */
final class Path {
    /** A path that nothing has tried for this long may have opened. */
    private static final long KNOWN_NANOS = Duration.ofSeconds(1).toNanos();

    /** The longest fault that is waited out, and the time that it takes to notice its end. */
    private static final long LONG_FAULT_NANOS = Duration.ofMillis(10_500).toNanos();

    final WaitQueue<Attempt> queue;

    /** The shards that have taken over callers who are in its queue, and so the first attempts that would pay for them. */
    final BitSet heirs = new BitSet();

    /** Sends that first attempts have paid for by joining the queue, and that the ceiling has held back. */
    int prepaid;

    /** Whether it refused the last that left its queue, and so is not tried again until something changes. */
    boolean blocked;

    /** Whether its queue is only of those whom the ceiling held back, beginning with one who had no date. */
    boolean mereGuess;

    private boolean closed;
    private long closedSince;
    private long closedAt;

    Path(Clock clock, ByteAllowance memory) {
        queue = new WaitQueue<>(clock, memory);
    }

    void foundClosed(long now) {
        closedSince = closed && now - closedAt < LONG_FAULT_NANOS ? closedSince : now;
        closedAt = now;
        closed = true;
        mereGuess = false;
        queue.pathClosed();
    }

    void foundOpen() {
        closed = false;
        blocked = false;
        queue.pathOpen();
    }

    /** Whether it was found closed so lately that no spare should be spent on trying it. */
    boolean justTried(long now) {
        return closed && now - closedAt < KNOWN_NANOS / 2;
    }

    boolean closed(long now) {
        return closed && now - closedAt < KNOWN_NANOS;
    }

    /** Whether it has been closed for so long that nobody new should wait for it. */
    boolean down(long now) {
        return closed(now) && now - closedSince > LONG_FAULT_NANOS;
    }
}
