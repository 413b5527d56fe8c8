package dev.tallowpay.policies.record;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.WorkObserver;
import java.io.IOException;
import java.nio.file.Path;

/** Counts a node's work and judges each start against the caller's true deadline. Runs on the loop. */
public final class WorkRecorder implements WorkObserver {
    /** How long after a deadline the promise still lets work start. */
    public static final long ALLOWANCE_NANOS = 5_000_000;

    /** A thread that starts nothing for this long in the middle of a turn was not running. */
    private static final long PAUSE_NANOS = 1_000_000;

    private final HarnessClock clock;
    private final Clock monotonic;
    private final TrueDeadlines deadlines;
    private final WorkFile file;
    private Clock previousPoll;
    private long lastStart;
    private long gapEnd;
    private long countedGapEnd;

    public WorkRecorder(Path dir, String node, HarnessClock clock, Clock monotonic) throws IOException {
        this.clock = clock;
        this.monotonic = monotonic;
        deadlines = new TrueDeadlines(clock);
        file = new WorkFile(dir, node, now());
        previousPoll = monotonic;
    }

    /**
     * Supplies the time at which the loop's previous turn began. A check older than that was not followed by
     * a pause but by a wait in some queue, and excuses nothing.
     */
    public void watchTurns(Clock previousPoll) {
        this.previousPoll = previousPoll;
    }

    /** Notes the sum of this node's concurrency limits. */
    void limit(int limit) {
        file.add(Series.LIMIT, now(), limit);
    }

    @Override
    public void started(Work work, CallContext context, long checkedAt) {
        long now = now();
        if (now - lastStart >= PAUSE_NANOS) {
            gapEnd = now;
        }
        lastStart = now;
        if (TraceStamp.isUncounted(context.trace())) {
            return;
        }
        file.add(Series.of(work, context.flow()), now, 1);
        if (TraceStamp.isStamp(context.trace(), now)) {
            judge(work, context.trace(), clock.fromMonotonic(checkedAt), now);
        }
    }

    @Override
    public void sent(Upkeep frame) {
        file.add(Series.of(frame), now(), 1);
    }

    private void judge(Work work, Trace stamp, long checkedAt, long now) {
        file.add(Series.JUDGED, now, 1);
        long deadline = deadlines.of(stamp, now);
        if (now - deadline <= ALLOWANCE_NANOS) {
            return;
        }
        boolean inPause = checkedAt - deadline <= ALLOWANCE_NANOS
                && gapEnd - checkedAt >= PAUSE_NANOS
                && checkedAt >= clock.fromMonotonic(previousPoll.nanos());
        if (inPause && countedGapEnd != gapEnd) {
            countedGapEnd = gapEnd;
            file.add(Series.PAUSES, now, 1);
        }
        file.add(inPause ? Series.LATE_IN_PAUSE : Series.LATE, now, 1);
        file.sample(work, now, TraceStamp.serial(stamp), now - deadline, now - checkedAt, inPause);
    }

    private long now() {
        return clock.fromMonotonic(monotonic.nanos());
    }
}
