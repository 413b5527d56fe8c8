package dev.tallowpay.harness.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.tallowpay.harness.check.Finding;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Report.Verdict;
import dev.tallowpay.harness.check.Status;
import dev.tallowpay.rpc.Tier;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.TreeMap;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Runs of one thing in one setting. All are counted; figures are from those that are not void. */
record Repeats(List<Report> all) {
    /** Groups runs by a name and their setting, in that order. */
    static List<Repeats> of(List<Report> runs, Function<Report, String> name) {
        return runs.stream()
                .collect(groupingBy(
                        run -> name.apply(run) + " " + nodes(run) + " " + machines(run), TreeMap::new, toList()))
                .values()
                .stream()
                .map(Repeats::new)
                .toList();
    }

    static String nodes(Report run) {
        return Arrays.stream(Tier.values())
                .map(tier -> run.nodes().getOrDefault(tier.label(), 0).toString())
                .collect(joining("/"));
    }

    /** Such as "2 x 4 + 6 x 8 cores". */
    static String machines(Report run) {
        return run.machines().stream()
                .collect(groupingBy(machine -> machine.cores(), TreeMap::new, counting()))
                .entrySet()
                .stream()
                .map(like -> (run.machines().size() > 1 ? like.getValue() + " x " : "") + like.getKey())
                .collect(joining(" + ", "", " cores"));
    }

    Report first() {
        return all.getFirst();
    }

    String setting() {
        return nodes(first()) + " on " + machines(first());
    }

    String passed() {
        int voids = all.size() - valid().size();
        long passes = all.stream().filter(run -> run.verdict() == Verdict.PASS).count();
        return passes + " of " + all.size() + (voids == 0 ? "" : ", " + voids + " void");
    }

    Headline worst() {
        return new Headline(valid());
    }

    String range(ToDoubleFunction<Report> figure, DoubleFunction<String> shown) {
        DoubleSummaryStatistics values = valid().stream().mapToDouble(figure).summaryStatistics();
        return values.getCount() == 0
                ? Text.NONE
                : Stream.of(values.getMin(), values.getMax())
                        .map(shown::apply)
                        .distinct()
                        .collect(joining(" to "));
    }

    /** A line for each run that did not pass. */
    Stream<String> misses() {
        return all.stream()
                .filter(run -> run.verdict() != Verdict.PASS)
                .map(run -> "%s, %s, seed %s, %s: %s"
                        .formatted(run.scenario(), setting(), run.seed(), Text.label(run.verdict()), why(run)));
    }

    String broken() {
        String names = valid().stream()
                .flatMap(run -> run.promises().entrySet().stream())
                .filter(promise -> promise.getValue() == Status.BROKEN)
                .map(promise -> promise.getKey())
                .distinct()
                .collect(joining(", "));
        return valid().isEmpty() ? Text.NONE : names.isEmpty() ? "none" : names;
    }

    private static String why(Report run) {
        Stream<Finding> missed = run.findings().stream()
                .filter(finding -> finding.status() != Status.HELD)
                .filter(finding -> !(run.faults().isEmpty() && finding.name().equals("recovery")));
        return run.verdict() == Verdict.VOID
                ? String.join("; ", run.voidCauses())
                : missed.map(finding -> finding.name() + " (" + finding.measured() + ")")
                        .collect(joining("; "));
    }

    private List<Report> valid() {
        return all.stream().filter(run -> run.verdict() != Verdict.VOID).toList();
    }
}
