package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Timeline.Count;
import dev.tallowpay.policies.record.WorkLog;
import dev.tallowpay.rpc.Tier;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** The third promise: attempts sent to each tier, over the calls that the organic requests would make to it. */
final class Amplification {
    static final String NAME = "amplification";

    private static final double LIMIT = 1.2;

    private static final int LEAST_ORGANIC_CALLS = 1_000;

    /** Every step's window for one tier, and the worst of them. */
    static final class Ratios {
        final Steps attempts;
        final double[] byStep;
        double worst;
        String worstWindow = "";

        /** {@code leastBase} is the lowest that the base may be, for each step of a window. */
        Ratios(Steps attempts, Steps organic, double leastBase) {
            this.attempts = attempts;
            int steps = organic.size();
            byStep = new double[steps];
            for (int step = 0, to = 0, lastFrom = 0; step < steps; step++) {
                while (to < steps && !wideEnough(organic, step, to)) {
                    to++;
                }
                // Near the end there is no room to widen forwards, so the last full window stands for the rest.
                int from = wideEnough(organic, step, to) ? step : lastFrom;
                lastFrom = from;
                long sent = attempts.sum(from, to);
                double base = Math.max(1, Math.max((double) organic.sum(from, to), leastBase * (to - from)));
                byStep[step] = sent / base;
                if (byStep[step] > worst) {
                    worst = byStep[step];
                    worstWindow = String.format(
                            Locale.ROOT,
                            "%,d attempts on a base of %,.0f from %.1f s to %.1f s",
                            sent,
                            base,
                            (double) from / Timeline.STEPS_PER_S,
                            (double) to / Timeline.STEPS_PER_S);
                }
            }
        }

        private static boolean wideEnough(Steps organic, int from, int to) {
            return to - from >= Timeline.STEPS_PER_S && organic.sum(from, to) >= LEAST_ORGANIC_CALLS;
        }
    }

    /** All attempts at the gateways over all organic requests, which no promise binds. */
    final Ratios rawGateway;

    private final Map<Tier, Ratios> tiers = new EnumMap<>(Tier.class);
    private final boolean measured;

    Amplification(RunRecord run, Timeline timeline, WorkLog work) {
        Steps ours = timeline.of(Count.OUR_ORGANIC);
        int warmSteps = run.faults().spells().isEmpty() ? 0 : timeline.stepNear(run.warmUntilUs());
        double preFaultRate = warmSteps == 0 ? 0 : (double) ours.sum(0, warmSteps) / warmSteps;
        rawGateway = new Ratios(timeline.of(Count.ATTEMPTS), timeline.of(Count.ORGANIC), 0);
        tiers.put(Tier.GATEWAY, new Ratios(timeline.of(Count.OUR_ATTEMPTS), ours, preFaultRate));
        for (Tier tier : List.of(Tier.PRICING, Tier.LEDGER, Tier.STORE)) {
            tiers.put(tier, new Ratios(Steps.ofBuckets(work.liveCallsTo(tier)), timeline.organicCalls(tier), 0));
        }
        // Every good answer took a call to pricing. Far fewer calls than that means that nodes' records are missing.
        long good = timeline.of(Count.GOOD).total();
        measured = good > 0 && Steps.ofBuckets(work.liveCallsTo(Tier.PRICING)).total() >= 0.9 * good;
    }

    <T> Map<String, T> byTier(Function<Ratios, T> figure) {
        Map<String, T> figures = new LinkedHashMap<>();
        tiers.forEach((tier, ratios) -> figures.put(tier.label(), figure.apply(ratios)));
        return figures;
    }

    Finding finding() {
        List<String> figures = new ArrayList<>();
        List<String> evidence = new ArrayList<>();
        tiers.forEach((tier, ratios) -> {
            figures.add(String.format(Locale.ROOT, "%s %.3f", tier.label(), ratios.worst));
            if (ratios.worst > LIMIT) {
                evidence.add(tier.label() + ": " + ratios.worstWindow);
            }
        });
        String limit = "at most 1.2 times the organic calls to each tier, in every 1 s window";
        if (evidence.isEmpty() && !measured) {
            return Finding.notRun(NAME, limit, "no good answer, or the nodes' counts are missing");
        }
        return Finding.of(NAME, evidence.isEmpty(), limit, String.join(", ", figures), evidence);
    }
}
