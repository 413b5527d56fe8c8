package dev.tallowpay.store.digest;

import dev.tallowpay.store.digest.wire.Digest;
import dev.tallowpay.store.digest.wire.StateReport;
import java.time.Duration;
import java.util.Collection;

/** When a leader asks for the next scan. Every replica keeps one, so that the rest outlives an election. */
public final class ScanSchedule {
    static final long LEAST_REST_NANOS = Duration.ofSeconds(30).toNanos();

    /** A scan takes a tenth of a core, so scans take a fiftieth in all. */
    static final int REST_PER_SCAN = 4;

    /** Long enough for the reports to be about the last request. */
    static final long RETRY_NANOS = Duration.ofSeconds(2).toNanos();

    /** Each costs every replica a flush. */
    static final int MOST_RETRIES = 8;

    private long restUntil;
    private long idleAt;
    private long askedAt;
    private int retriesLeft;

    public ScanSchedule(long now) {
        restUntil = now + LEAST_REST_NANOS;
        idleAt = now;
        askedAt = now;
    }

    /**
     * Call it often. After true, the leader must ask.
     *
     * @param reports this replica's too
     */
    public boolean due(long now, boolean leads, Collection<StateReport> reports) {
        if (reports.stream().anyMatch(StateReport::getScanning)) {
            restAtLeast(now, LEAST_REST_NANOS + REST_PER_SCAN * (now - idleAt));
        } else {
            idleAt = now;
        }
        if (!leads) {
            // A new leader has better things to do.
            restAtLeast(now, LEAST_REST_NANOS);
            return false;
        }
        if (now - restUntil >= 0) {
            asked(now);
            return true;
        }
        if (retriesLeft > 0 && now - askedAt >= RETRY_NANOS && reports.stream().anyMatch(StateReport::getMissed)) {
            retriesLeft--;
            askedAt = now;
            return true;
        }
        return false;
    }

    /** For a leader whose state is disputed: a replica that has started, or has another state, can settle that with a scan. */
    public boolean dueToSettle(long now, Collection<StateReport> reports) {
        boolean due = now - askedAt >= RETRY_NANOS
                && reports.stream().noneMatch(StateReport::getScanning)
                && reports.stream()
                        .anyMatch(report -> report.getScheme() != 0
                                && report.getDigestsList().stream()
                                        .allMatch(digest -> digest.getPart() == Digest.Part.EFFECTS));
        if (due) {
            asked(now);
        }
        return due;
    }

    /** Also for a scan that was not due. */
    public void asked(long now) {
        askedAt = now;
        restUntil = now + LEAST_REST_NANOS;
        retriesLeft = MOST_RETRIES;
    }

    private void restAtLeast(long now, long nanos) {
        restUntil = now + Math.max(restUntil - now, nanos);
    }
}
