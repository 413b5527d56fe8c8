package dev.tallowpay.store.state;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * When a replica flushes. The rarer that is, the more postings share one row, and the more of the log a restart applies
 * again. See journal/account-cells.md.
 *
 * <p>A group's replicas apply the same entries, so for each flush a replica draws how much of every limit it will use.
 */
final class FlushSchedule {
    private static final double LEAST_SHARE = 0.6;

    /** Lets a quiet shard's log be cut too. */
    private static final long QUIET_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long BUSY_NANOS = Duration.ofSeconds(30).toNanos();

    /** A slow machine would need too long for the most bytes. A new process takes about a second more than this. */
    private static final long MOST_APPLYING_NANOS = Duration.ofSeconds(2).toNanos();

    /** With fewer bytes of commands, a flush costs next to nothing. */
    private static final long BUSY_BYTES = 8 << 20;

    /** A flush in the middle of a seal writes that segment twice, so it is worth being a little early. */
    private static final double SHARE_BETWEEN_SEALS = 0.95;

    /** A flush also writes the open segment, which is smallest when a seal has just ended. */
    private static final double SHARE_AS_A_SEAL_ENDS = 0.8;

    /** Several times what flushing a byte of commands takes. */
    private static final long PAUSE_NANOS_PER_BYTE = 20;

    /** Or the flush would still be under way when a scan is asked for again. */
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(1_200).toNanos();

    private final long mostBytes;
    private final RandomGenerator random;
    private long beganNanos;
    private long bytes;
    private long applyingNanos;
    private double share;
    private boolean wasSealing;

    /** @param mostBytes of commands between two flushes */
    FlushSchedule(long mostBytes, RandomGenerator random, long now) {
        this.mostBytes = mostBytes;
        this.random = random;
        began(now);
    }

    void applied(long commandBytes, long tookNanos) {
        bytes += commandBytes;
        applyingNanos += tookNanos;
    }

    void began(long now) {
        beganNanos = now;
        bytes = 0;
        applyingNanos = 0;
        share = random.nextDouble(LEAST_SHARE, 1);
    }

    /** @param fullness of the memory for changes */
    boolean isDue(double fullness, boolean betweenSeals, long now) {
        boolean sealHasEnded = betweenSeals && wasSealing;
        wasSealing = !betweenSeals;
        double due = share * (sealHasEnded ? SHARE_AS_A_SEAL_ENDS : betweenSeals ? SHARE_BETWEEN_SEALS : 1);
        return fullness >= due
                || bytes >= due * mostBytes
                || (bytes >= BUSY_BYTES && applyingNanos >= due * MOST_APPLYING_NANOS)
                || now - beganNanos >= (bytes < BUSY_BYTES ? QUIET_NANOS : due * BUSY_NANOS);
    }

    /** Whether applying must wait for the flush under way. */
    boolean isFarAhead(double fullness) {
        return fullness >= 1 || bytes >= mostBytes;
    }

    /** How long to wait before writing a flush that every replica begins now. */
    Duration drawPause() {
        return Duration.ofNanos(random.nextLong(1 + Math.min(bytes * PAUSE_NANOS_PER_BYTE, LONGEST_PAUSE_NANOS)));
    }
}
