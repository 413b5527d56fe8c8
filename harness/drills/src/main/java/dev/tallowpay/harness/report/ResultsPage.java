package dev.tallowpay.harness.report;

import static java.util.stream.Collectors.joining;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Report.Verdict;
import dev.tallowpay.harness.history.Hardware;
import dev.tallowpay.harness.matrix.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** One Markdown page of all the results found under some folders, with their method. */
public final class ResultsPage {
    private static final List<String> OUTCOME =
            List.of("Requests/s:", "Recovery:", "p99 wait:", "Finished:", "Lost:", "Worst load:");

    private ResultsPage() {}

    /** Makes the page; {@code build} says in a few words what was measured. */
    public static String of(List<Path> folders, String build) throws IOException {
        FoundResults found = new FoundResults(folders);
        return Stream.of(
                        method(found, build),
                        capacity(found.capacities),
                        drills(found.drills),
                        comparisons(found.compared),
                        matrix(found.matrix, found.ofMatrix))
                .filter(section -> !section.isEmpty())
                .collect(joining("\n"));
    }

    private static String method(FoundResults found, String build) {
        String cpus = found.all()
                .flatMap(run -> run.machines().stream())
                .map(Hardware::cpu)
                .distinct()
                .sorted()
                .collect(joining("; "));
        return """
                # Results

                Measured on %s, with these processors: %s. `./tallowpay results` makes this page from the runs' reports.

                Every run is counted. A figure is the worst of a row's runs and faults, or their range; void runs give none.
                A setting is the number of gateway/pricing/ledger/store nodes, and the machines that ran them and the load
                generator. Load is open-loop. [Measuring](measuring.md) has the full method.

                | Column | Meaning |
                | --- | --- |
                | Requests/s | Offered before the first fault, or over the whole run if it has none. |
                | Recovery | From a fault's end until goodput stayed at 90%%. |
                | p99 wait, lost | Of the checkouts that began from a fault's start until 30 s after its end. A lost one counts as its shopper's whole patience. |
                | Finished | Of the checkouts that began during a fault. |
                | Worst load | Attempts over organic calls, in the worst second at the worst tier. The promise is 1.2x. |
                """.formatted(Markdown.text(build), Markdown.text(cpus));
    }

    private static String capacity(List<Report> runs) {
        Stream<List<String>> rows = Repeats.of(runs, run -> run.streams().toString()).stream()
                .map(same -> List.of(
                        String.join(", ", same.first().streams()),
                        same.setting(),
                        Text.count((double) same.first().devices()),
                        same.passed(),
                        same.range(Report::offeredPerS, Text::count),
                        same.range(Report::p99Ms, Text::millis),
                        same.range(Report::serverCpuUsPerRequest, Text::count)));
        List<String> headings =
                List.of("Mix", "Setting", "Devices:", "Passed:", "Requests/s:", "p99:", "CPU-µs a request:");
        return runs.isEmpty() ? "" : """
                ## Capacity

                The highest rate held with 99.9%% good answers and p99 of at most 50 ms:
                `./tallowpay capacity --out O --topology T --mix MIX`. CPU is that of all nodes.

                %s""".formatted(Markdown.table(headings, rows));
    }

    private static String drills(List<Report> runs) {
        List<Repeats> drills = Repeats.of(runs, Report::scenario);
        Stream<List<String>> rows = drills.stream()
                .map(same -> concat(List.of(same.first().scenario(), same.setting(), same.passed()), outcome(same)));
        String misses = drills.stream()
                .flatMap(Repeats::misses)
                .map(miss -> "- " + Markdown.text(miss) + "\n")
                .collect(joining());
        return runs.isEmpty()
                ? ""
                : """
                ## Drills

                `./tallowpay drill SCENARIO --out O --topology T --seed N`. A run passes if it keeps the promises and its
                scenario's own thresholds.

                %s%s""".formatted(
                                Markdown.table(concat(List.of("Scenario", "Setting", "Passed:"), OUTCOME), rows),
                                misses.isEmpty() ? "" : "\nThe runs that did not pass:\n\n" + misses);
    }

    private static String comparisons(List<Report> runs) {
        String tables = Repeats.of(runs, Report::scenario).stream()
                .map(ResultsPage::comparison)
                .collect(joining("\n"));
        return runs.isEmpty() ? "" : """
                ## Beside other policies

                `./tallowpay compare SCENARIO --out O --topology T --seed N`: the same tiers, store and load under each policy.

                %s""".formatted(tables);
    }

    private static String comparison(Repeats ofAllPolicies) {
        List<String> populations = ofAllPolicies.worst().populations();
        List<String> headings = new ArrayList<>(concat(List.of("Policy", "Passed:"), OUTCOME));
        populations.forEach(name -> headings.add(Markdown.text(name) + " (lost; p99 wait):"));
        headings.add("Promises broken");
        Stream<List<String>> rows = Repeats.of(ofAllPolicies.all(), Report::policy).stream()
                .map(same -> {
                    List<String> cells =
                            new ArrayList<>(concat(List.of(same.first().policy(), same.passed()), outcome(same)));
                    populations.forEach(name -> cells.add(
                            same.worst().lost(name) + "; " + same.worst().p99Wait(name)));
                    cells.add(same.broken());
                    return cells;
                });
        return "### %s, %s\n\n%s"
                .formatted(
                        Markdown.text(ofAllPolicies.first().scenario()),
                        ofAllPolicies.setting(),
                        Markdown.table(headings, rows));
    }

    private static String matrix(List<Row> rows, List<Report> runs) {
        String remarked = rows.stream()
                .filter(row -> row.verdict() != Verdict.PASS || !row.remarks().isEmpty())
                .sorted(Comparator.comparing(Row::name))
                .map(row -> row.line() + "\n")
                .collect(joining());
        return rows.isEmpty()
                ? ""
                : """
                ## Fault matrix

                `./tallowpay matrix --out O`: every kind of fault on every tier, and 20 seeds of chaos, at 85%% of capacity (%s).
                **All five promises held in %s of %s cases**; %s failed and %s were void.
                %s""".formatted(
                                runs.stream()
                                        .map(run -> new Repeats(List.of(run)).setting())
                                        .distinct()
                                        .collect(joining("; ")),
                                count(rows, Verdict.PASS),
                                rows.size(),
                                count(rows, Verdict.FAIL),
                                count(rows, Verdict.VOID),
                                remarked.isEmpty()
                                        ? ""
                                        : "These did not pass, or missed their goal for recovery:\n\n" + Row.HEADER
                                                + "\n" + remarked);
    }

    private static long count(List<Row> rows, Verdict verdict) {
        return rows.stream().filter(row -> row.verdict() == verdict).count();
    }

    private static List<String> outcome(Repeats same) {
        Headline worst = same.worst();
        return List.of(
                same.range(Report::offeredPerS, Text::count),
                worst.recovery(),
                worst.p99Wait(),
                worst.finished(),
                worst.lost(),
                worst.amplification());
    }

    private static List<String> concat(List<String> some, List<String> more) {
        return Stream.concat(some.stream(), more.stream()).toList();
    }
}
