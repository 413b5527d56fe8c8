package dev.tallowpay.raft.fence;

/**
 * A group's log time, as one leader keeps it. It resumes from the last entry applied and advances with the
 * leader's monotonic clock, so it never goes back, never runs ahead of real time, and ignores the wall
 * clock. It stands still for the log between the last entry of one leader and the start of the next.
 */
public record LogClock(long resumedFromMicros, long resumedAtNanos) {
    /** Converts a reading of the leader's monotonic clock, or a deadline on it. */
    public long microsAt(long nanos) {
        return resumedFromMicros + Math.floorDiv(nanos - resumedAtNanos, 1_000);
    }
}
