package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Faults.Spell;
import dev.tallowpay.harness.check.Goodput.Return;
import dev.tallowpay.harness.check.Report.FaultResult;
import dev.tallowpay.harness.check.Report.Shoppers;
import dev.tallowpay.harness.check.Slice.Choice;
import dev.tallowpay.harness.check.Timeline.Count;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.LoadLog.StreamInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What each fault cost: how long until things were as before, and how many shoppers were lost or kept waiting. */
final class FaultCosts {
    /** A backlog keeps those waiting too who come after the fault. */
    private static final long AFTERMATH_US = 30_000_000;

    private static final double QUICK_SHARE = 0.95;

    private final RunRecord run;
    private final Tally tally;
    private final List<Goodput> firstAttempts;
    private final List<Goodput> quickCheckouts;
    private final List<Goodput> cohorts;

    FaultCosts(RunRecord run, Tally tally) {
        this.run = run;
        this.tally = tally;
        Timeline timeline = tally.timeline;
        firstAttempts = Goodput.of(run, timeline::of, Count.GOOD_AT_ONCE, Count.GOOD_CHECKOUTS_AT_ONCE);
        cohorts = tally.cohorts.nearlyAllGood(run.faults());
        Steps checkouts = timeline.of(Count.ORGANIC_CHECKOUTS);
        quickCheckouts = checkouts.total() == 0
                ? List.of()
                : List.of(new Goodput(timeline.of(Count.QUICK_CHECKOUTS), checkouts, QUICK_SHARE, run.faults()));
    }

    /** The slices that a tally must have for this. */
    static Stream<Choice> choices(RunRecord run) {
        return run.faults().spells().stream()
                .flatMap(fault -> Stream.concat(
                        Stream.of(during(fault, run), during(fault, run, Kind.CHECKOUT), affected(fault, run)),
                        populations(run).map(affected(fault, run)::from)));
    }

    FaultResult of(Spell fault, Return back, Refusals refusals) {
        Timeline timeline = tally.timeline;
        Slice checkouts = tally.slice(during(fault, run, Kind.CHECKOUT));
        Slice caught = tally.slice(during(fault, run));
        Slice affected = tally.slice(affected(fault, run));
        Latencies good = timeline.goodLatencies(
                timeline.stepNear(fault.startUs()), timeline.stepNear(back.atUs() + Timeline.STEP_US));
        return new FaultResult(
                fault.id(),
                fault.kind(),
                fault.nodes(),
                fault.startUs() / 1e6,
                fault.endUs() == Faults.FOREVER ? null : fault.endUs() / 1e6,
                back.seconds(),
                back.secondsSince(fault),
                Goodput.latest(cohorts, fault).seconds(),
                Goodput.latest(firstAttempts, fault).seconds(),
                Goodput.latest(quickCheckouts, fault).seconds(),
                Slice.share(checkouts.finished, checkouts.requests),
                checkouts.finishing.percentileMs(50) / 1e3,
                checkouts.requests,
                affected.requests - affected.finished,
                affected.waitS(50),
                affected.waitS(99),
                byPopulation(affected.choice),
                refusals.p99Ms(),
                refusals.expiredWaiters(),
                (double) caught.timeouts / Math.max(1, caught.attempts),
                good.percentileMs(99),
                good.percentileMs(99.9));
    }

    private Map<String, Shoppers> byPopulation(Choice affected) {
        Map<String, Shoppers> all = new LinkedHashMap<>();
        populations(run).forEach(name -> {
            Slice some = tally.slice(affected.from(name));
            all.put(name, new Shoppers(some.requests, some.requests - some.finished, some.waitS(50), some.waitS(99)));
        });
        return all;
    }

    private static Stream<String> populations(RunRecord run) {
        return run.load().streams().stream().map(StreamInfo::population).distinct();
    }

    /** The requests that began during a fault; for a permanent one, until the workload's end. */
    private static Choice during(Spell fault, RunRecord run, Kind... kinds) {
        return Choice.of(fault.startUs(), endUs(fault, run), kinds);
    }

    /** Those that began after the workload's duration are left out: they were not given their whole patience. */
    private static Choice affected(Spell fault, RunRecord run) {
        return Choice.of(fault.startUs(), Math.min(endUs(fault, run) + AFTERMATH_US, run.durationUs()), Kind.CHECKOUT);
    }

    private static long endUs(Spell fault, RunRecord run) {
        return fault.endUs() == Faults.FOREVER ? run.durationUs() : fault.endUs();
    }
}
