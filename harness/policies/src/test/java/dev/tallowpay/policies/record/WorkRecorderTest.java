package dev.tallowpay.policies.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.WorkObserver.Work;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkRecorderTest {
    private static final long MS = 1_000_000;
    private static final long START = HarnessClock.nanosAt(Instant.parse("2027-01-01T00:00:00Z"));
    private static final HarnessClock CLOCK = new HarnessClock(START, 0);

    @TempDir
    Path dir;

    private long now;
    private long previousPoll;

    @Test
    void countsCallsByTierFlowAndBucketOverAllRunsOfANode() throws IOException {
        WorkRecorder first = recorder("pricing-0");
        start(first, Work.CALL_LEDGER, Flow.PAYMENT, Trace.NONE);
        start(first, Work.CALL_STORE, Flow.PRICE_FEED, Trace.NONE);
        start(first, Work.CALL_LEDGER, Flow.PAYMENT, TraceStamp.uncounted(1));
        now = 25 * MS;
        WorkRecorder second = recorder("pricing-0");
        start(second, Work.HANDLER, Flow.PAYMENT, Trace.NONE);
        start(second, Work.CALL_LEDGER, Flow.PAYMENT, Trace.NONE);
        start(second, Work.CALL_LEDGER, Flow.ACCOUNT, Trace.NONE);

        WorkLog log = read(3);
        assertThat(log.liveCallsTo(Tier.LEDGER)).containsExactly(1, 0, 2);
        assertThat(log.liveCallsTo(Tier.STORE)).containsExactly(0, 0, 0);
        assertThat(log.callsTo(Tier.STORE, Flow.PRICE_FEED)).containsExactly(1, 0, 0);
        assertThat(log.handledByNode()).isEqualTo(Map.of("pricing-0", 1L));
        assertThat(log.judgedTotal()).isZero();
    }

    @Test
    void growsWithALongRun() throws IOException {
        int buckets = 100_000;
        WorkRecorder recorder = recorder("gateway-0");
        for (now = 0; now < buckets * WorkLog.BUCKET_NANOS; now += WorkLog.BUCKET_NANOS / 2) {
            start(recorder, Work.CALL_PRICING, Flow.QUOTE, Trace.NONE);
        }
        assertThat(Arrays.stream(read(buckets).liveCallsTo(Tier.PRICING)).distinct())
                .containsExactly(2L);
    }

    @Test
    void judgesByTheStampAndNotByTheDeadlineThatTheNodeBelieves() throws IOException {
        WorkRecorder recorder = recorder("ledger-1");
        Trace stamp = TraceStamp.of(CLOCK, START, 100 * MS, 42);
        now = 105 * MS;
        start(recorder, Work.HANDLER, Flow.PAYMENT, stamp);
        now = 106 * MS;
        start(recorder, Work.CALL_STORE, Flow.PAYMENT, stamp);

        WorkLog log = read(20);
        assertThat(log.judgedTotal()).isEqualTo(2);
        assertThat(log.samples())
                .containsExactly(new LateStart("ledger-1", Work.CALL_STORE, START + now, 42, 6 * MS, 0, false));
    }

    @Test
    void excusesTheBatchThatAPauseCaughtAndNothingCheckedAfterIt() throws IOException {
        WorkRecorder recorder = recorder("ledger-0");
        CallContext context = context(Flow.PAYMENT, TraceStamp.of(CLOCK, START, 100 * MS, 1));
        long checkedAt = 50 * MS;
        previousPoll = 49 * MS;
        now = 4_000 * MS;
        recorder.started(Work.CALL_STORE, context, checkedAt);
        recorder.started(Work.CALL_STORE, context, checkedAt);
        recorder.started(Work.CALL_STORE, context, now);

        WorkLog log = read(1);
        assertThat(log.lateInPauseTotal()).isEqualTo(2);
        assertThat(log.pausesTotal()).isEqualTo(1);
        assertThat(log.lateTotal()).isEqualTo(1);
    }

    @Test
    void doesNotMistakeAWaitInAQueueForAPause() throws IOException {
        WorkRecorder recorder = recorder("ledger-0");
        now = 4_000 * MS;
        previousPoll = 3_990 * MS;
        recorder.started(Work.CALL_STORE, context(Flow.PAYMENT, TraceStamp.of(CLOCK, START, 100 * MS, 1)), 50 * MS);

        assertThat(read(1).lateTotal()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {-80, 0, 80})
    void judgesAnotherMachinesDeadlineWhateverItsClockSays(long skewMillis) throws IOException {
        WorkRecorder recorder = recorder("store-0");
        Trace stamp = TraceStamp.of(new HarnessClock(0, 1), START + skewMillis * MS, 100 * MS, 7);
        for (long millis : new long[] {1, 100, 110}) {
            now = millis * MS;
            start(recorder, Work.LOG_APPEND, Flow.PAYMENT, stamp);
        }
        assertThat(read(1).samples()).extracting(LateStart::at).containsExactly(START + 110 * MS);
    }

    @Test
    void holdsALimitUntilItsNextNote() throws IOException {
        WorkRecorder recorder = recorder("gateway-0");
        recorder.limit(30);
        now = 20 * MS;
        recorder.limit(8);
        now = 30 * MS;
        recorder.limit(8);

        assertThat(read(4).limits(Tier.GATEWAY)).containsExactly(30, 30, 8, 0);
    }

    private WorkRecorder recorder(String node) throws IOException {
        WorkRecorder recorder = new WorkRecorder(dir, node, CLOCK, () -> now);
        recorder.watchTurns(() -> previousPoll);
        return recorder;
    }

    private void start(WorkRecorder recorder, Work work, Flow flow, Trace trace) {
        recorder.started(work, context(flow, trace), now);
    }

    private static CallContext context(Flow flow, Trace trace) {
        return CallContext.of(flow, new Deadline(Long.MAX_VALUE), trace);
    }

    private WorkLog read(int buckets) throws IOException {
        return WorkLog.read(WorkLog.filesIn(dir), START, buckets);
    }
}
