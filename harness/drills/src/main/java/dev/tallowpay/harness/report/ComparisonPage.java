package dev.tallowpay.harness.report;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Status;
import dev.tallowpay.policies.PolicyName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The same drill under several policies. Each links to its report in {@code POLICY/}. */
public final class ComparisonPage {
    private ComparisonPage() {}

    public static void write(List<Report> runs, Path file) throws IOException {
        Report first = runs.getFirst();
        Html header = Html.of(
                "<header><p class='kicker'>Tallowpay comparison</p><h1>%s</h1><p class='quiet'>%s.<br>"
                        + "Every policy runs in the same tiers, on the same store, under the same load.</p></header>",
                first.scenario(), new Headline(first).setting());
        Html table = Html.table(
                List.of(
                        "Policy",
                        "Verdict",
                        "Recovery",
                        "Median wait",
                        "p99 wait",
                        "Finished",
                        "Lost",
                        "Worst load",
                        "Refusal p99",
                        "p99 before"),
                runs.stream().map(ComparisonPage::row));
        List<Chart> goodput = Charts.onOneScale(runs, Charts::goodput);
        List<Chart> amplification = runs.stream().map(Charts::amplification).toList();
        List<Chart> waits = Charts.onOneScale(runs, Charts::waits);
        Stream<Html> sections = IntStream.range(0, runs.size())
                .mapToObj(i -> section(runs.get(i), List.of(goodput.get(i), waits.get(i), amplification.get(i))));
        Html body = Html.of("%s%s%s%s%s", header, table, ReportPage.TERMS, populations(runs), Html.join(sections));
        Files.writeString(
                file, Html.page(first.scenario() + " under each policy", body).toString());
    }

    private static Html row(Report run) {
        Headline headline = new Headline(run);
        return Html.row(
                Html.of("<a href='./%1$s/report.html'>%1$s</a>", run.policy()),
                Html.badge(run.verdict()),
                headline.recovery(),
                headline.medianWait(),
                headline.p99Wait(),
                headline.finished(),
                headline.lost(),
                headline.amplification() + " at " + headline.busiestTier(),
                Text.millis(run.refusalP99Ms()),
                Text.millis(run.p99Ms()));
    }

    private static Html populations(List<Report> runs) {
        List<String> names = new Headline(runs.getFirst()).populations();
        if (names.isEmpty()) {
            return Html.EMPTY;
        }
        Stream<String> headings = names.stream().flatMap(name -> Stream.of(name + ": lost", "p99 wait"));
        Stream<Html> rows = runs.stream()
                .map(Headline::new)
                .map(run -> Html.row(Stream.concat(
                                Stream.of(run.runs().getFirst().policy()),
                                names.stream().flatMap(name -> Stream.of(run.lost(name), run.p99Wait(name))))
                        .toArray()));
        return Html.section(
                "By population",
                Html.table(Stream.concat(Stream.of("Policy"), headings).toList(), rows));
    }

    private static Html section(Report run, List<Chart> charts) {
        String broken = run.promises().entrySet().stream()
                .filter(promise -> promise.getValue() == Status.BROKEN)
                .map(Map.Entry::getKey)
                .collect(Collectors.joining(", "));
        return Html.section(
                run.policy(),
                Html.of(
                        "<p class='quiet'>%s. Promises held: %s%s.</p>%s<div class='trio'>%s</div>",
                        PolicyName.parse(run.policy()).description(),
                        new Headline(run).promisesHeld(),
                        broken.isEmpty() ? "" : "; broken: " + broken,
                        ReportPage.voidNotices(run),
                        Html.join(charts.stream().map(Chart::figure))));
    }
}
