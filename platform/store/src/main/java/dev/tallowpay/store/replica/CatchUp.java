package dev.tallowpay.store.replica;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * The time after a start in which a follower applies its backlog. That takes all the CPU it can get, in code that is not
 * yet compiled, and no caller waits for it: a write needs only the follower's log. So it is done in the background, but
 * only once the shard takes writes. Until then there is nobody to make way for.
 *
 * <p>If its whole group was down, the leader is as cold, and everybody waits for that. So while CPU is short, the follower
 * first rests: it applies only a trickle, and so compiles little. See journal/recovery-of-all-nodes.md.
 */
final class CatchUp {
    /** A follower that gains no ground in this time, other than in the first, may never catch up in the background. */
    private static final long REVIEW_NANOS = Duration.ofSeconds(30).toNanos();

    /** Caught up is having applied what was committed this long ago. */
    private static final long NEAR_NANOS = Duration.ofSeconds(1).toNanos();

    static final long REST_NANOS = Duration.ofSeconds(12).toNanos();
    /** A group with a light load needs no more, so its followers never rest. */
    private static final long RESTING_BYTES_PER_SECOND = 56 << 10;
    /** Nor do those of a group that has logged less than this, such as a new one. */
    private static final long BUSY_LOG_BYTES = 14 << 20;
    /** A group that is no further ahead of this replica's log has not served without it. */
    private static final int ENTRIES_IN_FLIGHT = 32;

    private final Consumer<Boolean> setBackground;
    private final long startedAt;
    private final long appliedAtStart;
    private final long loggedAtStart;
    private final boolean wasBusy;

    /** The first commit index that a leader told of, or 0. */
    private long firstCommitted;

    private long goalIndex;
    private long goalSetAt;
    private long reviewedAt;
    private long lagAtReview = Long.MAX_VALUE;
    private boolean background;
    private boolean over;

    CatchUp(long applied, long logged, long logBytes, long now, Consumer<Boolean> setBackground) {
        this.setBackground = setBackground;
        startedAt = now;
        appliedAtStart = applied;
        loggedAtStart = logged;
        wasBusy = logBytes >= BUSY_LOG_BYTES;
        goalSetAt = now;
        reviewedAt = now;
    }

    /** Whether it has applied enough for now, if CPU is short. Both count from the start. */
    boolean rests(long appliedBytes, long now) {
        long elapsed = now - startedAt;
        return !over
                && wasBusy
                && elapsed < REST_NANOS
                && firstCommitted <= loggedAtStart + ENTRIES_IN_FLIGHT
                && appliedBytes > RESTING_BYTES_PER_SECOND * (1 + elapsed / 1e9);
    }

    /** @param committed the highest commit index heard of, which is the replica's own until a leader has spoken */
    void update(boolean leads, long committed, long applied, long now) {
        if (over) {
            return;
        }
        if (firstCommitted == 0 && committed > appliedAtStart) {
            firstCommitted = committed;
        }
        boolean takesWrites = firstCommitted > 0 && committed > firstCommitted;
        over = leads
                || isStuck(committed - applied, now)
                || (goalIndex > firstCommitted && takesWrites && applied >= goalIndex);
        if (now - goalSetAt >= NEAR_NANOS) {
            goalIndex = committed;
            goalSetAt = now;
        }
        if (background != (takesWrites && !over)) {
            background = !background;
            setBackground.accept(background);
        }
    }

    /** It must make up a tenth of its lag between two reviews. */
    private boolean isStuck(long lag, long now) {
        if (now - reviewedAt < REVIEW_NANOS) {
            return false;
        }
        boolean stuck = lag >= 0.9 * lagAtReview;
        lagAtReview = lag;
        reviewedAt = now;
        return stuck;
    }
}
