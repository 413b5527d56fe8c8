package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Breaches.Rule;
import dev.tallowpay.harness.check.Faults.Spell;
import dev.tallowpay.harness.check.Goodput.Return;
import dev.tallowpay.harness.check.Report.FaultResult;
import dev.tallowpay.harness.check.Slice.Choice;
import dev.tallowpay.harness.check.Timeline.Count;
import dev.tallowpay.harness.history.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The fifth promise, and what each fault cost. */
final class Recovery {
    static final String NAME = "recovery";
    private static final String LIMIT =
            "90% of goodput within 15 s; meanwhile refusals carry a hint, with p99 at most 100 ms";

    final List<FaultResult> results = new ArrayList<>();

    /** What would be a breach, had the generator's stalls not been enough to explain it. */
    final List<String> doubts = new ArrayList<>();

    private final RunRecord run;
    private final Tally tally;
    private final List<String> broken = new ArrayList<>();
    private final List<String> unseen = new ArrayList<>();

    Recovery(RunRecord run, Tally tally, Delays delays) throws IOException {
        this.run = run;
        this.tally = tally;
        List<Spell> faults = run.faults().spells();
        List<Goodput> goodputs = goodputs(tally.timeline::of);
        List<Goodput> asPlanned = goodputs(tally.timeline::asPlanned);
        List<Return> returns =
                faults.stream().map(fault -> latest(goodputs, fault)).toList();
        List<Refusals> refusals = IntStream.range(0, faults.size())
                .mapToObj(i ->
                        new Refusals(faults.get(i).startUs(), returns.get(i).atUs()))
                .toList();
        Refusals.gather(run, delays, refusals);
        if (goodputs.isEmpty()) {
            unseen.add("no good answer came before the first fault");
        }
        for (int i = 0; i < faults.size(); i++) {
            Spell fault = faults.get(i);
            judge(fault, returns.get(i), latest(asPlanned, fault));
            judge(fault, refusals.get(i));
            results.add(result(fault, returns.get(i), refusals.get(i)));
        }
    }

    /** Of all traffic, and of checkouts alone. */
    private List<Goodput> goodputs(Function<Count, Steps> counts) {
        int warm = tally.timeline.stepNear(run.warmUntilUs());
        return Stream.of(
                        new Goodput(counts.apply(Count.GOOD), counts.apply(Count.ORGANIC), warm, run.faults()),
                        new Goodput(
                                counts.apply(Count.GOOD_CHECKOUTS),
                                counts.apply(Count.ORGANIC_CHECKOUTS),
                                warm,
                                run.faults()))
                .filter(Goodput::hasLevel)
                .toList();
    }

    private static Return latest(List<Goodput> goodputs, Spell fault) {
        return goodputs.stream()
                .map(goodput -> goodput.after(fault))
                .reduce((a, b) -> new Return(
                        Math.max(a.atUs(), b.atUs()), Math.max(a.tookUs(), b.tookUs()), a.seen() && b.seen()))
                .orElse(new Return(fault.overUs(), 0, false));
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

    private void judge(Spell fault, Return back, Return asPlanned) {
        if (back.seen() && back.tookUs() <= Goodput.LIMIT_US) {
            return;
        }
        if (asPlanned.seen() && asPlanned.tookUs() <= Goodput.LIMIT_US) {
            doubts.add(Finding.doubt(fault.id(), NAME, "goodput dipped"));
        } else if (back.tookUs() > Goodput.LIMIT_US) {
            broken.add(String.format(
                    Locale.ROOT,
                    "%s: goodput was not back until at least %.1f s after it ended",
                    fault.id(),
                    back.tookUs() / 1e6));
        } else {
            unseen.add("the load stopped before goodput had held for 10 s after " + fault.id());
        }
    }

    private void judge(Spell fault, Refusals refusals) {
        if (refusals.tooSlowWithoutStalls()) {
            broken.add(fault.id() + ": " + refusals.diagnosis());
        } else if (refusals.tooSlow()) {
            doubts.add(Finding.doubt(
                    fault.id(), NAME, String.format(Locale.ROOT, "the p99 of refusals was %.1f ms", refusals.p99Ms())));
        }
    }

    private FaultResult result(Spell fault, Return back, Refusals refusals) {
        Timeline timeline = tally.timeline;
        Slice checkouts = tally.slice(during(fault, run, Kind.CHECKOUT));
        Slice caught = tally.slice(during(fault, run));
        Latencies good = timeline.goodLatencies(
                timeline.stepNear(fault.startUs()), timeline.stepNear(back.atUs() + Timeline.STEP_US));
        return new FaultResult(
                fault.id(),
                fault.kind(),
                fault.nodes(),
                fault.startUs() / 1e6,
                fault.endUs() == Faults.FOREVER ? null : fault.endUs() / 1e6,
                back.seen() ? back.tookUs() / 1e6 : null,
                Slice.share(checkouts.finished, checkouts.requests),
                checkouts.finishing.percentileMs(50) / 1e3,
                checkouts.requests,
                refusals.p99Ms(),
                (double) caught.timeouts / Math.max(1, caught.attempts),
                good.percentileMs(99),
                good.percentileMs(99.9));
    }

    Finding finding(Breaches breaches, Evidence evidence) {
        List<String> lines = new ArrayList<>(broken);
        lines.addAll(evidence.lines(breaches.cases(Rule.HINTS)));
        if (lines.isEmpty() && !doubts.isEmpty()) {
            return Finding.notRun(NAME, LIMIT, doubts.getFirst());
        }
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
