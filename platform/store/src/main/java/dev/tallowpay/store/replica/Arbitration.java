package dev.tallowpay.store.replica;

import dev.tallowpay.store.backup.ArchivedBeginning;
import java.time.Duration;

/**
 * Ends a dispute that no majority decides. Each follower makes its state anew from the log, so they come to agree, and the leader
 * is then upheld or outvoted. See journal/disputes.md. Use on the loop.
 */
final class Arbitration {
    /** Most disputes end as soon as the last replica has reported. */
    private static final long FIRST_WAIT_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long LONGEST_WAIT_NANOS = Duration.ofMinutes(1).toNanos();

    private final Repair repair;
    private final ArchivedBeginning archived;
    private long waitNanos = FIRST_WAIT_NANOS;
    private long waitsSince;

    Arbitration(Repair repair, ArchivedBeginning archived, long now) {
        this.repair = repair;
        this.archived = archived;
        waitsSince = now;
    }

    /** Call often while there is no dispute. */
    void rest(long now) {
        waitsSince = now;
        waitNanos = FIRST_WAIT_NANOS;
    }

    /** @param soundThrough the replicas are not known to have differed before this entry */
    void pursue(long now, long soundThrough) {
        if (now - waitsSince >= waitNanos
                && repair.rebuild((root, through) -> archived.make(root, soundThrough, through))) {
            waitsSince = now;
            waitNanos = Math.min(2 * waitNanos, LONGEST_WAIT_NANOS);
        }
    }
}
