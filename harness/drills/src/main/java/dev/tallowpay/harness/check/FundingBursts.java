package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.rpc.Tier;
import java.util.ArrayList;
import java.util.List;

/**
 * A card processor that wakes has all its orders funded at one moment. Their calls take time even without faults, so the next
 * step's window would have those calls and none of their base. This moves that base along, and never adds to it. Fundings at a
 * steady pace, and all other requests, count in their own step. See journal/offers.md.
 */
final class FundingBursts {
    /** One that took longer than a window, or took a second attempt, was held up by a fault. */
    private static final long LONGEST_US = Timeline.STEPS_PER_S * Timeline.STEP_US;

    /** In steps. It is under way from its issue until the step of its answer, or not at all if it was held up. */
    private record Funding(int planned, int issued, int until, int storeCalls) {}

    private final List<Funding> fundings = new ArrayList<>();
    private final int steps;

    FundingBursts(int steps) {
        this.steps = steps;
    }

    void add(Story story) {
        if (story.kind != Kind.FUND || story.plannedUs < 0 || stepOf(story.issuedUs()) == steps) {
            return;
        }
        Attempt answer = story.answer;
        long issuedUs = story.issuedUs();
        long untilUs = answer != null && story.isFirstTry(answer) && story.readUs(answer) - issuedUs <= LONGEST_US
                ? story.readUs(answer)
                : issuedUs;
        fundings.add(
                new Funding(stepOf(story.plannedUs), stepOf(issuedUs), stepOf(untilUs), story.callsTo(Tier.STORE)));
    }

    void add(FundingBursts other) {
        fundings.addAll(other.fundings);
    }

    /** A step hands on only what it has not sent, and only as much as a burst can still have to send. */
    Steps redate(Tier tier, Steps organic, Steps sent) {
        long[] underWay = callsUnderWay(tier);
        long[] base = new long[steps];
        long handedOn = 0;
        for (int step = 0; step < steps; step++) {
            long due = handedOn + organic.sum(step, step + 1);
            handedOn = Math.clamp(due - sent.sum(step, step + 1), 0, underWay[step]);
            base[step] = due - handedOn;
        }
        return new Steps(base);
    }

    /** At the end of each step. A burst is a step with more fundings than the whole second before it. */
    private long[] callsUnderWay(Tier tier) {
        long[] byStep = new long[steps];
        fundings.forEach(funding -> byStep[funding.planned]++);
        Steps planned = new Steps(byStep);
        long[] calls = new long[steps];
        for (Funding funding : fundings) {
            int at = funding.planned;
            boolean inBurst = byStep[at] > planned.sum(Math.max(0, at - Timeline.STEPS_PER_S), at);
            for (int step = funding.issued; inBurst && step < funding.until; step++) {
                calls[step] += tier == Tier.STORE ? funding.storeCalls : 1;
            }
        }
        return calls;
    }

    private int stepOf(long atUs) {
        return (int) Math.min(steps, atUs / Timeline.STEP_US);
    }
}
