package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Breaches.Case;
import dev.tallowpay.harness.check.Breaches.Rule;
import dev.tallowpay.harness.check.Report.Verdict;
import dev.tallowpay.harness.check.Slice.Choice;
import dev.tallowpay.harness.history.DrillLog;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.LoadLog;
import dev.tallowpay.policies.record.WorkLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Judges a run from its record alone: the history, the nodes' counts and the fault log. */
public final class Checker {
    private static final double LEAST_WARM_APPLIED_SHARE = 0.99;

    private final RunRecord run;
    private final Choice warm;
    private final Choice warmCheckouts;
    private final Choice all;
    private final Breaches breaches = new Breaches();
    private final Tally tally;
    private final Validity validity;
    private final WorkLog work;
    private final Delays delays;
    private final ExpiredWork expiredWork;

    private Checker(RunRecord run) throws IOException {
        this.run = run;
        warm = Choice.of(0, run.warmUntilUs());
        warmCheckouts = Choice.of(0, run.warmUntilUs(), Kind.CHECKOUT);
        all = Choice.of(0, Faults.FOREVER);
        List<Choice> choices = new ArrayList<>(List.of(warm, warmCheckouts, all));
        FaultCosts.choices(run).forEach(choices::add);
        run.drill().thresholds().forEach(threshold -> choices.add(Thresholds.choice(threshold, run)));

        NodeRecords records = new NodeRecords(run);
        validity = new Validity(run, records);
        work = WorkLog.read(records.intact, run.load().startNanos(), Timeline.steps(run) * Steps.BUCKETS_PER_STEP);
        delays = new Delays(run);
        expiredWork = new ExpiredWork(run, work, delays);
        tally = Passes.run(run, delays, choices, breaches, expiredWork);
    }

    /**
     * Checks the parts found in the given output folders as one run.
     *
     * @throws IOException also if they do not hold one whole, undamaged run
     */
    public static Report check(List<Path> runFolders) throws IOException {
        return new Checker(RunRecord.read(runFolders)).report();
    }

    private Report report() throws IOException {
        Amplification amplification = new Amplification(run, tally.timeline, work);

        Recovery recovery = new Recovery(run, tally, delays);
        List<Case> cases = new ArrayList<>(expiredWork.cases());
        Stream.of(Rule.values()).forEach(rule -> cases.addAll(breaches.cases(rule)));
        Evidence evidence = new Evidence(run, cases);
        Safety safety = new Safety(run, tally, breaches, evidence);

        Finding recovered = recovery.finding(breaches, evidence);
        List<Finding> findings = new ArrayList<>(List.of(
                safety.durableOnce(),
                safety.refusalFinal(),
                validity.ofWork(amplification.finding()),
                validity.ofWork(expiredWork.finding(evidence)),
                breaches.count(Rule.HINTS) > 0 ? recovered : validity.ofFaults(recovered)));
        Map<String, Status> promises = new LinkedHashMap<>();
        findings.forEach(promise -> promises.put(promise.name(), promise.status()));
        findings.add(safety.rightAnswers());
        if (!run.drill().expectsRefusals() && tally.slice(warmCheckouts).requests > 0) {
            findings.add(validity.ofTraffic(warmCheckouts()));
        }
        Thresholds thresholds = new Thresholds(run, tally, recovery.results);
        run.drill().thresholds().forEach(threshold -> findings.add(validity.ofTraffic(thresholds.judge(threshold))));

        List<String> voidCauses = validity.voidCauses();
        List<String> doubts = Stream.concat(amplification.doubts.stream(), recovery.doubts.stream())
                .toList();
        Figures figures = new Figures(run, tally.timeline, work);
        Slice warmed = tally.slice(warm);
        Slice whole = tally.slice(all);
        double warmS = Math.max(warm.seconds(), Double.MIN_NORMAL);
        return new Report(
                verdict(findings, voidCauses, doubts),
                Stream.concat(voidCauses.stream(), doubts.stream()).toList(),
                run.drill().scenario(),
                run.drill().policy(),
                run.load().seed(),
                run.drill().replay(),
                run.drills().stream().map(DrillLog::hardware).toList(),
                run.load().streams().stream().map(LoadLog.StreamInfo::name).toList(),
                run.load().devices(),
                (long) run.sum(LoadLog::connections),
                run.drill().nodes(),
                promises,
                warmed.requests / warmS,
                warmed.good.count() / warmS,
                warmed.good.percentileMs(50),
                warmed.good.percentileMs(99),
                warmed.good.percentileMs(99.9),
                whole.refusals.percentileMs(99),
                figures.warmCpuS() * 1e6 / Math.max(1, warmed.requests),
                amplification.byTier(ratios -> ratios.worst.ratio()),
                amplification.rawGateway.worst.ratio(),
                figures.backgroundCalls(),
                (double) whole.writeAttemptsInDoubt / Math.max(1, whole.writeAttempts),
                whole.requests,
                whole.attempts,
                run.most(log -> log.lag().percentile99Ms()),
                run.sum(LoadLog::loopCpuS) * 1e6 / Math.max(1, run.sum(LoadLog::attempts)),
                work.handledByNode(),
                ofAllParts(DrillLog::notes),
                recovery.results,
                findings,
                figures.series(amplification));
    }

    /** Recovering to 90% of next to nothing would prove nothing. */
    private Finding warmCheckouts() {
        Slice checkouts = tally.slice(warmCheckouts);
        double share = (double) checkouts.applied / checkouts.requests;
        boolean held = share >= LEAST_WARM_APPLIED_SHARE;
        String diagnosis = String.format(
                Locale.ROOT,
                "%,d were declined and %,d got no good answer; a scenario about either needs 'expects_refusals: true'",
                Math.max(0, checkouts.good.count() - checkouts.applied),
                checkouts.requests - checkouts.good.count());
        return Finding.of(
                "warm_checkouts",
                held,
                "at least 99% of the checkouts before the first fault are applied",
                String.format(Locale.ROOT, "%.2f%% of %,d", 100 * share, checkouts.requests),
                held ? List.of() : List.of(diagnosis));
    }

    private List<String> ofAllParts(Function<DrillLog, List<String>> lines) {
        return run.drills().stream().map(lines).flatMap(List::stream).toList();
    }

    private Verdict verdict(List<Finding> findings, List<String> voidCauses, List<String> doubts) {
        // A wrong answer is wrong however the load and the faults went.
        if (Stream.of(Rule.values()).anyMatch(rule -> breaches.count(rule) > 0)) {
            return Verdict.FAIL;
        }
        if (!voidCauses.isEmpty()) {
            return Verdict.VOID;
        }
        // A stall voids only what it explains.
        if (!doubts.isEmpty() && findings.stream().noneMatch(finding -> finding.status() == Status.BROKEN)) {
            return Verdict.VOID;
        }
        boolean passed = findings.stream()
                .allMatch(finding ->
                        finding.status() == Status.HELD || (finding.status() == Status.NOT_RUN && !applies(finding)));
        return passed ? Verdict.PASS : Verdict.FAIL;
    }

    private boolean applies(Finding finding) {
        return switch (finding.name()) {
            case Recovery.NAME -> !run.faults().spells().isEmpty();
            case Amplification.NAME, ExpiredWork.NAME -> run.timed();
            default -> true;
        };
    }
}
