package dev.tallowpay.overload;

import java.time.Duration;

/**
 * Notices that calls go out and none comes back. It remembers nothing: the first sign of life ends
 * the stall, however long it was.
 */
final class StallDetector {
    private static final long PATIENCE_NANOS = Duration.ofMillis(150).toNanos();
    private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    /** After this long without a call, it may be this process that stood still, with the answers in its socket. */
    private static final long OWN_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

    private final Clock clock;
    private final int evidence;
    private int unanswered;
    private long unansweredSince;
    private long lastSent;
    private long lookedAt;
    private boolean excused;
    private long usualLatencyNanos;

    StallDetector(Clock clock, int evidence) {
        this.evidence = evidence;
        this.clock = clock;
    }

    void sent(long now) {
        turnedAway(now);
        probed(now);
    }

    /** For a call that adds no evidence. */
    void probed(long now) {
        lastSent = now;
    }

    void turnedAway(long now) {
        if (unanswered == 0) {
            unansweredSince = now;
        }
        unanswered = Math.min(evidence, unanswered + 1);
    }

    void progressed() {
        unanswered = 0;
        excused = false;
    }

    /** Teaches the detector how long this dependency takes when it is well. */
    void observeLatency(long nanos) {
        usualLatencyNanos += (nanos - usualLatencyNanos) / 16;
    }

    boolean stalled(long now) {
        if (now - lookedAt > OWN_PAUSE_NANOS && unanswered > 0 && !excused && clock.mayHavePausedSince(lookedAt)) {
            // Once only, or a path with few calls would never be found stalled.
            excused = true;
            unansweredSince = now;
        }
        lookedAt = now;
        return unanswered >= evidence && now - unansweredSince > patienceNanos();
    }

    long patienceNanos() {
        return Math.max(PATIENCE_NANOS, 2 * usualLatencyNanos);
    }

    long usualLatencyNanos() {
        return usualLatencyNanos;
    }

    /** Probes go by the clock, so a lost one is followed by another. */
    boolean probeDue(long now) {
        return now - lastSent >= PROBE_INTERVAL_NANOS;
    }
}
