package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.rpc.Tier;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The counted traffic in steps of 100 ms, from the start until the organic load stopped. */
final class Timeline {
    static final long STEP_US = 100_000;
    static final int STEPS_PER_S = 10;

    private static final int STEPS_PER_HISTOGRAM = 5;
    private static final Tier[] TIERS = Tier.values();

    /** Requests count when they are issued, attempts when they leave, and answers when they arrive. */
    enum Count {
        ORGANIC,
        ORGANIC_CHECKOUTS,
        OUR_ORGANIC,
        GOOD,
        GOOD_CHECKOUTS,
        ATTEMPTS,
        OUR_ATTEMPTS,
        REFUSALS,
        TIMEOUTS
    }

    final int steps;

    private final Faults faults;
    private final long[][] counts;
    private final long[][] organicCalls;
    private final Latencies[] good;
    private final Latencies[] refusals;

    Timeline(RunRecord run) {
        steps = (int) (run.stoppedUs() / STEP_US);
        faults = run.faults();
        counts = new long[Count.values().length][steps];
        organicCalls = new long[TIERS.length][steps];
        good = new Latencies[Math.ceilDiv(steps, STEPS_PER_HISTOGRAM)];
        refusals = new Latencies[good.length];
        Arrays.setAll(good, _ -> new Latencies());
        Arrays.setAll(refusals, _ -> new Latencies());
    }

    void add(Story story, @Nullable Attempt goodAnswer) {
        boolean ours = story.stream.ours();
        boolean checkout = story.kind == Kind.CHECKOUT;
        int issued = step(story.issuedUs());
        count(Count.ORGANIC, issued, true);
        count(Count.ORGANIC_CHECKOUTS, issued, checkout);
        count(Count.OUR_ORGANIC, issued, ours);
        for (Tier tier : TIERS) {
            if (issued >= 0 && story.kind.calls(tier)) {
                organicCalls[tier.ordinal()][issued]++;
            }
        }
        for (Attempt attempt : story.request.getAttemptsList()) {
            int left = step(story.leftUs(attempt));
            int ended = step(story.endedUs(attempt));
            count(Count.ATTEMPTS, left, true);
            count(Count.OUR_ATTEMPTS, left, ours);
            count(Count.TIMEOUTS, ended, story.timeout(attempt));
            if (ended >= 0 && story.refusal(attempt)) {
                count(Count.REFUSALS, ended, true);
                refusals[ended / STEPS_PER_HISTOGRAM].add(story.refusalLatencyUs(attempt, faults));
            }
        }
        int answered = goodAnswer == null ? -1 : step(story.endedUs(goodAnswer));
        if (goodAnswer != null && answered >= 0) {
            count(Count.GOOD, answered, true);
            count(Count.GOOD_CHECKOUTS, answered, checkout);
            good[answered / STEPS_PER_HISTOGRAM].add(Story.latencyUs(goodAnswer));
        }
    }

    void add(Timeline other) {
        addRows(counts, other.counts);
        addRows(organicCalls, other.organicCalls);
        for (int i = 0; i < good.length; i++) {
            good[i].add(other.good[i]);
            refusals[i].add(other.refusals[i]);
        }
    }

    Steps of(Count count) {
        return new Steps(counts[count.ordinal()]);
    }

    /** The calls that the organic requests would make to a tier without faults. */
    Steps organicCalls(Tier tier) {
        return new Steps(organicCalls[tier.ordinal()]);
    }

    /** Of the good answers that arrived in these steps, widened to half seconds. */
    Latencies goodLatencies(int from, int to) {
        return merge(good, from, to);
    }

    Latencies refusalLatencies(int from, int to) {
        return merge(refusals, from, to);
    }

    /** The step that holds a moment, or the nearest end of the timeline. */
    int stepNear(long atUs) {
        return Math.clamp(atUs / STEP_US, 0, steps);
    }

    private int step(long atUs) {
        return atUs >= 0 && atUs / STEP_US < steps ? (int) (atUs / STEP_US) : -1;
    }

    private void count(Count count, int step, boolean applies) {
        if (applies && step >= 0) {
            counts[count.ordinal()][step]++;
        }
    }

    private static Latencies merge(Latencies[] histograms, int from, int to) {
        Latencies all = new Latencies();
        for (int i = from / STEPS_PER_HISTOGRAM; i < Math.ceilDiv(to, STEPS_PER_HISTOGRAM); i++) {
            all.add(histograms[i]);
        }
        return all;
    }

    private static void addRows(long[][] sums, long[][] more) {
        for (int row = 0; row < sums.length; row++) {
            for (int step = 0; step < sums[row].length; step++) {
                sums[row][step] += more[row][step];
            }
        }
    }
}
