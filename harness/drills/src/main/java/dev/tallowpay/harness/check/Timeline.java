package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.rpc.Tier;
import java.util.Arrays;

/** The counted traffic in steps of 100 ms, from the start until the organic load stopped. */
final class Timeline {
    static final long STEP_US = 100_000;
    static final int STEPS_PER_S = 10;

    private static final long QUICK_US = 250_000;
    private static final int STEPS_PER_HISTOGRAM = 5;
    private static final Tier[] TIERS = Tier.values();

    /** Requests count when they are issued, attempts when they leave, and answers when they arrive. */
    enum Count {
        ORGANIC,
        ORGANIC_CHECKOUTS,
        OUR_ORGANIC,
        GOOD,
        GOOD_CHECKOUTS,
        GOOD_AT_ONCE,
        GOOD_CHECKOUTS_AT_ONCE,
        /** Checkouts that were finished in under 250 ms. They count when they are issued. */
        QUICK_CHECKOUTS,
        ATTEMPTS,
        OUR_ATTEMPTS,
        OUR_FIRST_ATTEMPTS,
        OUR_BOOKED_RETRIES,
        /** Attempts that left late, in the bunch that follows a stall of the generator. */
        OWED_ATTEMPTS,
        REFUSALS,
        TIMEOUTS
    }

    /** A step is -1 outside the timeline. */
    private record Moment(int step, int stepAsPlanned) {}

    final int steps;

    private final long durationUs;
    private final Delays delays;
    private final long[][] counts;
    private final long[][] countsAsPlanned;
    private final long[][] organicCalls;
    private final Latencies[] good;
    private final Latencies[] waits;

    Timeline(RunRecord run, Delays delays) {
        steps = steps(run);
        this.delays = delays;
        countsAsPlanned = new long[Count.values().length][steps];
        counts = new long[Count.values().length][steps];
        organicCalls = new long[TIERS.length][steps];
        good = new Latencies[Math.ceilDiv(steps, STEPS_PER_HISTOGRAM)];

        Arrays.setAll(good, _ -> new Latencies());
        waits = new Latencies[good.length];
        Arrays.setAll(waits, _ -> new Latencies());
        durationUs = run.durationUs();
    }

    static int steps(RunRecord run) {
        return (int) (run.stoppedUs() / STEP_US);
    }

    void add(Story story, Result result) {
        Attempt goodAnswer = result.good();
        boolean ours = story.stream.ours();
        boolean checkout = story.kind == Kind.CHECKOUT;
        Moment issued = moment(story.issuedUs(), delays.owedUs(story, story.plannedUs));
        count(Count.ORGANIC, issued, true);
        count(Count.ORGANIC_CHECKOUTS, issued, checkout);
        count(Count.QUICK_CHECKOUTS, issued, checkout && result.finished() && result.waitUs() < QUICK_US);
        count(Count.OUR_ORGANIC, issued, ours);
        if (checkout && issued.step() >= 0 && story.plannedUs < durationUs) {
            waits[issued.step() / STEPS_PER_HISTOGRAM].add(result.waitUs());
        }
        for (Tier tier : TIERS) {
            if (issued.step() >= 0 && story.kind.calls(tier)) {
                organicCalls[tier.ordinal()][issued.step()] += story.callsTo(tier);
            }
        }
        for (Attempt attempt : story.request.getAttemptsList()) {
            add(story, attempt, goodAnswer != null && goodAnswer.getNumber() == attempt.getNumber());
        }
    }

    private void add(Story story, Attempt attempt, boolean isGood) {
        boolean ours = story.stream.ours();
        boolean first = attempt.getNumber() == 1;
        long owedUs = delays.owedUs(story, story.plannedUs(attempt));
        Moment left = moment(story.leftUs(attempt), owedUs);
        count(Count.ATTEMPTS, left, true);
        count(Count.OUR_ATTEMPTS, left, ours);
        count(Count.OUR_FIRST_ATTEMPTS, left, ours && first);
        count(Count.OUR_BOOKED_RETRIES, left, ours && !first && story.keepsAppointment(attempt));
        count(Count.OWED_ATTEMPTS, left, owedUs > 0);
        Moment ended = moment(story.endedUs(attempt), owedUs);
        count(Count.TIMEOUTS, ended, story.timeout(attempt));
        count(Count.REFUSALS, ended, story.refusal(attempt));
        count(Count.GOOD, ended, isGood);
        count(Count.GOOD_CHECKOUTS, ended, isGood && story.kind == Kind.CHECKOUT);
        boolean atOnce = isGood && story.isFirstTry(attempt);
        count(Count.GOOD_AT_ONCE, ended, atOnce);
        count(Count.GOOD_CHECKOUTS_AT_ONCE, ended, atOnce && story.kind == Kind.CHECKOUT);
        if (isGood && ended.step() >= 0) {
            good[ended.step() / STEPS_PER_HISTOGRAM].add(Story.latencyUs(attempt));
        }
    }

    void add(Timeline other) {
        addRows(counts, other.counts);
        addRows(countsAsPlanned, other.countsAsPlanned);
        addRows(organicCalls, other.organicCalls);
        for (int i = 0; i < good.length; i++) {
            good[i].add(other.good[i]);
            waits[i].add(other.waits[i]);
        }
    }

    Steps of(Count count) {
        return new Steps(counts[count.ordinal()]);
    }

    /** As it would have been had the generator never stalled, and all else taken as long as it did. */
    Steps asPlanned(Count count) {
        return new Steps(countsAsPlanned[count.ordinal()]);
    }

    /** The calls that the organic requests would make to a tier without faults. */
    Steps organicCalls(Tier tier) {
        return new Steps(organicCalls[tier.ordinal()]);
    }

    /** Of the good answers that arrived in these steps, widened to half seconds. */
    Latencies goodLatencies(int from, int to) {
        Latencies all = new Latencies();
        for (int i = from / STEPS_PER_HISTOGRAM; i < Math.ceilDiv(to, STEPS_PER_HISTOGRAM); i++) {
            all.add(good[i]);
        }
        return all;
    }

    /** Of the checkouts that began in this step's half second. */
    Latencies waits(int step) {
        return waits[step / STEPS_PER_HISTOGRAM];
    }

    /** The step that holds a moment, or the nearest end of the timeline. */
    int stepNear(long atUs) {
        return Math.clamp(atUs / STEP_US, 0, steps);
    }

    private int step(long atUs) {
        return atUs >= 0 && atUs / STEP_US < steps ? (int) (atUs / STEP_US) : -1;
    }

    private Moment moment(long atUs, long owedUs) {
        return new Moment(step(atUs), step(atUs - owedUs));
    }

    private void count(Count count, Moment at, boolean applies) {
        if (applies && at.step() >= 0) {
            counts[count.ordinal()][at.step()]++;
        }
        if (applies && at.stepAsPlanned() >= 0) {
            countsAsPlanned[count.ordinal()][at.stepAsPlanned()]++;
        }
    }

    private static void addRows(long[][] sums, long[][] more) {
        for (int row = 0; row < sums.length; row++) {
            for (int step = 0; step < sums[row].length; step++) {
                sums[row][step] += more[row][step];
            }
        }
    }
}
