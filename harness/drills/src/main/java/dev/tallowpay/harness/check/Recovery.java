package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Breaches.Rule;
import dev.tallowpay.harness.check.Faults.Spell;
import dev.tallowpay.harness.check.Goodput.Return;
import dev.tallowpay.harness.check.Report.FaultResult;
import dev.tallowpay.harness.check.Timeline.Count;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;

/** The fifth promise. */
final class Recovery {
    static final String NAME = "recovery";
    private static final String LIMIT =
            "90% of goodput within 15 s; meanwhile refusals carry a hint, with p99 at most 100 ms";

    final List<FaultResult> results = new ArrayList<>();

    /** What would be a breach, had the generator's stalls not been enough to explain it. */
    final List<String> doubts = new ArrayList<>();

    private final List<String> broken = new ArrayList<>();
    private final List<String> unseen = new ArrayList<>();

    Recovery(RunRecord run, Tally tally, Delays delays) throws IOException {
        FaultCosts costs = new FaultCosts(run, tally);
        List<Spell> faults = run.faults().spells();
        List<Goodput> goodputs = Goodput.of(run, tally.timeline::of, Count.GOOD, Count.GOOD_CHECKOUTS);
        List<Goodput> asPlanned = Goodput.of(run, tally.timeline::asPlanned, Count.GOOD, Count.GOOD_CHECKOUTS);
        List<Return> returns =
                faults.stream().map(fault -> Goodput.latest(goodputs, fault)).toList();
        List<Refusals> refusals = IntStream.range(0, faults.size())
                .mapToObj(i -> new Refusals(run, faults.get(i), returns.get(i).atUs()))
                .toList();
        Refusals.gather(run, delays, refusals);
        if (goodputs.isEmpty()) {
            unseen.add("no good answer came before the first fault");
        }
        for (int i = 0; i < faults.size(); i++) {
            Spell fault = faults.get(i);
            if (!goodputs.isEmpty() && !returns.get(i).inTime()) {
                explain(fault, returns.get(i), Goodput.latest(asPlanned, fault));
            }
            judge(fault, refusals.get(i));
            results.add(costs.of(fault, returns.get(i), refusals.get(i)));
        }
    }

    /** Why the fault's recovery was not proven. */
    private void explain(Spell fault, Return back, Return asPlanned) {
        if (asPlanned.inTime()) {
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
