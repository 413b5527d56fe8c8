package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Breaches.Rule;
import dev.tallowpay.harness.check.Faults.Spell;
import dev.tallowpay.harness.check.Goodput.Return;
import dev.tallowpay.harness.check.Report.FaultResult;
import dev.tallowpay.harness.check.Slice.Choice;
import dev.tallowpay.harness.check.Timeline.Count;
import dev.tallowpay.harness.history.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/** The fifth promise, and what each fault cost. */
final class Recovery {
    static final String NAME = "recovery";
    private static final String LIMIT =
            "90% of goodput within 15 s; meanwhile refusals carry a hint, with p99 at most 100 ms";
    private static final double REFUSAL_LIMIT_MS = 100;

    final List<FaultResult> results = new ArrayList<>();

    private final Tally tally;
    private final List<Goodput> goodputs;
    private final List<String> broken = new ArrayList<>();
    private final List<String> unseen = new ArrayList<>();

    Recovery(RunRecord run, Tally tally) {
        this.tally = tally;
        Timeline timeline = tally.timeline;
        int warm = timeline.stepNear(run.warmUntilUs());
        goodputs = Stream.of(
                        new Goodput(timeline.of(Count.GOOD), timeline.of(Count.ORGANIC), warm, run.faults()),
                        new Goodput(
                                timeline.of(Count.GOOD_CHECKOUTS),
                                timeline.of(Count.ORGANIC_CHECKOUTS),
                                warm,
                                run.faults()))
                .filter(Goodput::hasLevel)
                .toList();
        run.faults().spells().forEach(fault -> results.add(judge(fault, run)));
    }

    /** The slices that a tally must have for this. */
    static Stream<Choice> choices(RunRecord run) {
        return run.faults().spells().stream()
                .flatMap(fault -> Stream.of(during(fault, run), during(fault, run, Kind.CHECKOUT)));
    }

    /** The requests that began during a fault; for a permanent one, until the workload's end. */
    private static Choice during(Spell fault, RunRecord run, Kind... kinds) {
        long endUs = fault.endUs() == Faults.FOREVER ? run.durationUs() : fault.endUs();
        return Choice.of(fault.startUs(), endUs, kinds);
    }

    private FaultResult judge(Spell fault, RunRecord run) {
        List<Return> returns =
                goodputs.stream().map(goodput -> goodput.after(fault)).toList();
        boolean seen = !returns.isEmpty() && returns.stream().allMatch(Return::seen);
        long tookUs = returns.stream().mapToLong(Return::tookUs).max().orElse(0);
        long backUs = returns.stream().mapToLong(Return::atUs).max().orElse(fault.overUs());
        if (tookUs > Goodput.LIMIT_US) {
            broken.add(String.format(
                    Locale.ROOT,
                    "%s: goodput was not back until at least %.1f s after it ended",
                    fault.id(),
                    tookUs / 1e6));
        } else if (!seen) {
            unseen.add(
                    returns.isEmpty()
                            ? "no good answer came before the first fault"
                            : "the load stopped before goodput had held for 10 s after " + fault.id());
        }
        Timeline timeline = tally.timeline;
        int from = timeline.stepNear(fault.startUs());
        int to = timeline.stepNear(backUs + Timeline.STEP_US);
        double refusalP99Ms = timeline.refusalLatencies(from, to).percentileMs(99);
        if (refusalP99Ms > REFUSAL_LIMIT_MS) {
            broken.add(String.format(Locale.ROOT, "%s: the p99 of refusals was %.1f ms", fault.id(), refusalP99Ms));
        }
        Slice checkouts = tally.slice(during(fault, run, Kind.CHECKOUT));
        Slice caught = tally.slice(during(fault, run));
        Latencies good = timeline.goodLatencies(from, to);
        return new FaultResult(
                fault.id(),
                fault.kind(),
                fault.nodes(),
                fault.startUs() / 1e6,
                fault.endUs() == Faults.FOREVER ? null : fault.endUs() / 1e6,
                seen ? tookUs / 1e6 : null,
                Slice.share(checkouts.finished, checkouts.requests),
                checkouts.requests,
                refusalP99Ms,
                (double) caught.timeouts / Math.max(1, caught.attempts),
                good.percentileMs(99),
                good.percentileMs(99.9));
    }

    Finding finding(Breaches breaches, Evidence evidence) {
        List<String> lines = new ArrayList<>(broken);
        lines.addAll(evidence.lines(breaches.cases(Rule.HINTS)));
        if (lines.isEmpty() && (results.isEmpty() || !unseen.isEmpty())) {
            return Finding.notRun(NAME, LIMIT, results.isEmpty() ? "the run had no fault" : unseen.getFirst());
        }
        String slowest = results.stream().anyMatch(result -> result.recoveryS() == null)
                ? "goodput was not seen to return"
                : String.format(
                        Locale.ROOT,
                        "back in %.1f s",
                        results.stream()
                                .map(result -> Objects.requireNonNull(result.recoveryS()))
                                .max(Comparator.naturalOrder())
                                .orElse(0.0));
        String measured = String.format(
                Locale.ROOT,
                "%s; refusal p99 %.1f ms; %,d without a hint",
                slowest,
                results.stream().mapToDouble(FaultResult::refusalP99Ms).max().orElse(0),
                breaches.count(Rule.HINTS));
        return Finding.of(NAME, lines.isEmpty(), LIMIT, measured, lines);
    }
}
