package dev.tallowpay.harness.check;

import dev.tallowpay.policies.record.WorkLog;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A count for each step of a {@link Timeline}, ready to be summed over any window. */
final class Steps {
    static final int BUCKETS_PER_STEP = (int) (Timeline.STEP_US * 1_000 / WorkLog.BUCKET_NANOS);

    private final long[] before;

    Steps(long[] counts) {
        before = new long[counts.length + 1];
        for (int step = 0; step < counts.length; step++) {
            before[step + 1] = before[step] + counts[step];
        }
    }

    /** From the finer buckets in which nodes count. */
    static Steps ofBuckets(long[] buckets) {
        return new Steps(IntStream.range(0, buckets.length / BUCKETS_PER_STEP)
                .mapToLong(step -> Arrays.stream(buckets, step * BUCKETS_PER_STEP, (step + 1) * BUCKETS_PER_STEP)
                        .sum())
                .toArray());
    }

    int size() {
        return before.length - 1;
    }

    long sum(int from, int to) {
        return before[to] - before[from];
    }

    long total() {
        return sum(0, size());
    }

    double[] perSecond() {
        return IntStream.range(0, size())
                .mapToDouble(step -> sum(step, step + 1) * (double) Timeline.STEPS_PER_S)
                .toArray();
    }
}
