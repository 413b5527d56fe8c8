package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Ratios.Window;
import dev.tallowpay.harness.check.Timeline.Count;
import dev.tallowpay.policies.record.WorkLog;
import dev.tallowpay.rpc.Tier;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The third promise: attempts sent to each tier, over the calls that the organic requests would make to it. */
final class Amplification {
    static final String NAME = "amplification";

    private static final double LIMIT = 1.2;

    /** What would be a breach, had the generator's stalls not been enough to explain it. */
    final Set<String> doubts = new LinkedHashSet<>();

    /** All attempts at the gateways over all organic requests, which no promise binds. */
    final Ratios rawGateway;

    private final Map<Tier, Ratios> tiers = new EnumMap<>(Tier.class);
    private final List<String> broken = new ArrayList<>();
    private final Timeline timeline;
    private final boolean measured;

    Amplification(RunRecord run, Timeline timeline, WorkLog work) {
        this.timeline = timeline;
        int warmSteps = run.faults().spells().isEmpty() ? 0 : timeline.stepNear(run.warmUntilUs());

        rawGateway = new Ratios(timeline.of(Count.ATTEMPTS), timeline.of(Count.ORGANIC), 0);
        tiers.put(Tier.GATEWAY, new Ratios(timeline.of(Count.OUR_ATTEMPTS), timeline.of(Count.OUR_ORGANIC), warmSteps));
        for (Tier tier : List.of(Tier.PRICING, Tier.LEDGER, Tier.STORE)) {
            tiers.put(tier, new Ratios(Steps.ofBuckets(work.liveCallsTo(tier)), timeline.organicCalls(tier), 0));
        }
        // Every good answer took a call to pricing. Far fewer calls than that means that nodes' records are missing.
        long good = timeline.of(Count.GOOD).total();
        measured = good > 0 && Steps.ofBuckets(work.liveCallsTo(Tier.PRICING)).total() >= 0.9 * good;

        Ratios asPlanned =
                new Ratios(timeline.asPlanned(Count.OUR_ATTEMPTS), timeline.asPlanned(Count.OUR_ORGANIC), warmSteps);
        Steps owed = timeline.of(Count.OWED_ATTEMPTS);
        // A bunch that leaves just before a window may reach the inner tiers within it, without its share of the base.
        Predicate<Window> spillsOver = window ->
                window.sent() - owed.sum(Math.max(0, window.from() - 1), window.from()) <= LIMIT * window.base();
        tiers.forEach((tier, ratios) ->
                judge(run, tier, ratios, tier == Tier.GATEWAY ? _ -> asPlanned.worst.ratio() <= LIMIT : spillsOver));
    }

    private void judge(RunRecord run, Tier tier, Ratios ratios, Predicate<Window> explainedByStalls) {
        List<Window> over =
                ratios.windows.stream().filter(window -> window.ratio() > LIMIT).toList();
        if (!over.stream().allMatch(explainedByStalls)) {
            broken.add(tier.label() + ": " + diagnosis(ratios.worst, over));
            return;
        }
        for (Window window : over) {
            String fault = run.faults().idNear(window.to() * Timeline.STEP_US);
            doubts.add(Finding.doubt(fault, NAME, "the " + tier.label() + " tier was sent a bunch"));
        }
    }

    private String diagnosis(Window worst, List<Window> over) {
        ToLongFunction<Count> sum = count -> timeline.of(count).sum(worst.from(), worst.to());
        long ours = sum.applyAsLong(Count.OUR_ATTEMPTS);
        long first = sum.applyAsLong(Count.OUR_FIRST_ATTEMPTS);
        long booked = sum.applyAsLong(Count.OUR_BOOKED_RETRIES);
        return String.format(
                Locale.ROOT,
                """
                %,d attempts on a base of %,.0f from %.1f s to %.1f s; %,d windows over the limit, from %.1f s to %.1f s
                  our client then sent %,d first attempts, %,d booked retries and %,d unbooked ones; other clients %,d attempts
                  %,d attempts were refused and %,d timed out; %,d left late after a stall of the generator""",
                worst.sent(),
                worst.base(),
                seconds(worst.from()),
                seconds(worst.to()),
                over.size(),
                seconds(over.getFirst().from()),
                seconds(over.getLast().to()),
                first,
                booked,
                ours - first - booked,
                sum.applyAsLong(Count.ATTEMPTS) - ours,
                sum.applyAsLong(Count.REFUSALS),
                sum.applyAsLong(Count.TIMEOUTS),
                sum.applyAsLong(Count.OWED_ATTEMPTS));
    }

    private static double seconds(int steps) {
        return (double) steps / Timeline.STEPS_PER_S;
    }

    <T> Map<String, T> byTier(Function<Ratios, T> figure) {
        Map<String, T> figures = new LinkedHashMap<>();
        tiers.forEach((tier, ratios) -> figures.put(tier.label(), figure.apply(ratios)));
        return figures;
    }

    Finding finding() {
        String limit = "at most 1.2 times the organic calls to each tier, in every 1 s window";
        if (broken.isEmpty() && !measured) {
            return Finding.notRun(NAME, limit, "no good answer, or the nodes' counts are missing");
        }
        List<String> figures = new ArrayList<>();
        tiers.forEach((tier, ratios) ->
                figures.add(String.format(Locale.ROOT, "%s %.3f", tier.label(), ratios.worst.ratio())));
        if (broken.isEmpty() && !doubts.isEmpty()) {
            return Finding.notRun(NAME, limit, String.join(", ", figures) + ", but the generator stalled");
        }
        return Finding.of(NAME, broken.isEmpty(), limit, String.join(", ", figures), broken);
    }
}
