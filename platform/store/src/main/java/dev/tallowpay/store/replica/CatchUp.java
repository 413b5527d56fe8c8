package dev.tallowpay.store.replica;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * The time after a start in which a follower applies its backlog. That takes all the CPU it can get, in code that is not
 * yet compiled, and no caller waits for it: a write needs only the follower's log. So it is done in the background, but
 * only once the shard takes writes. Until then there is nobody to make way for.
 */
final class CatchUp {
    /** A follower that is still behind may never catch up in the background, and would be slow to take over. */
    private static final long LIMIT_NANOS = Duration.ofSeconds(60).toNanos();

    /** Caught up is having applied what was committed this long ago. */
    private static final long NEAR_NANOS = Duration.ofSeconds(1).toNanos();

    private final Consumer<Boolean> setBackground;
    private final long startedAt;
    private final long appliedAtStart;

    /** The first commit index that a leader told of, or 0. */
    private long firstCommitted;

    private long goalIndex;
    private long goalSetAt;
    private boolean background;
    private boolean over;

    CatchUp(long applied, long now, Consumer<Boolean> setBackground) {
        this.setBackground = setBackground;
        startedAt = now;
        appliedAtStart = applied;
        goalSetAt = now;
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
                || now - startedAt >= LIMIT_NANOS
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
}
