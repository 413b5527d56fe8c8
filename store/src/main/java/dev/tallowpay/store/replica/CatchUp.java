package dev.tallowpay.store.replica;

import java.time.Duration;

/**
 * The time after a start in which a follower applies its backlog. That takes all the CPU it can get, in code that is not
 * yet compiled, and no caller waits for it: a write needs only the follower's log. So it is done in the background.
 */
final class CatchUp {
    /** A follower that is still behind may never catch up in the background, and would be slow to take over. */
    private static final long LIMIT_NANOS = Duration.ofSeconds(60).toNanos();

    /** Caught up is having applied what was committed this long ago. */
    private static final long NEAR_NANOS = Duration.ofSeconds(1).toNanos();

    private final long startedAt;
    private final long appliedAtStart;
    private long goalIndex;
    private long goalSetAt;
    private boolean over;

    CatchUp(long applied, long now) {
        startedAt = now;
        appliedAtStart = applied;
        goalSetAt = now;
    }

    /**
     * Returns true once, when the catch-up ends.
     *
     * @param committed the highest commit index heard of, which is the replica's own until a leader has spoken
     */
    boolean ends(boolean leads, long committed, long applied, long now) {
        if (over) {
            return false;
        }
        over = leads || now - startedAt >= LIMIT_NANOS || (goalIndex > appliedAtStart && applied >= goalIndex);
        if (now - goalSetAt >= NEAR_NANOS) {
            goalIndex = committed;
            goalSetAt = now;
        }
        return over;
    }
}
