package dev.tallowpay.harness.report;

import dev.tallowpay.harness.check.Finding;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Report.FaultResult;
import dev.tallowpay.harness.check.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One drill as one self-contained page: the verdict first, then the evidence for it. */
public final class ReportPage {
    static final Html TERMS = Html.of("""
            <p class='quiet terms'>Recovery: from the fault's end until goodput stayed at 90%%. Finished: of the checkouts
            that began during the fault. Wait and lost: of all that began from its start until 30 s after its end; a
            checkout that was never finished counts as its shopper's whole patience.</p>""");

    private static final int MAX_NODES_NAMED = 4;

    private final Report run;

    private ReportPage(Report run) {
        this.run = run;
    }

    public static void write(Report run, Path file) throws IOException {
        Html body = new ReportPage(run).body();
        Files.writeString(
                file, Html.page(run.scenario() + " under " + run.policy(), body).toString());
    }

    private Html body() {
        return Html.join(Stream.of(
                header(),
                Html.section("Promises", findings(true)),
                Html.section("Over time", charts()),
                Html.section("Faults", faults()),
                Html.section("Other checks", findings(false)),
                Html.section("Calls handled by each node", Spread.of(run.handledByNode())),
                Html.section("Figures", figures()),
                Html.section("What the harness did", notes()),
                Html.section("Run it again", Html.of("<pre>%s</pre>", run.replay()))));
    }

    private Html header() {
        Headline headline = new Headline(run);
        List<Html> tiles = new ArrayList<>();
        if (!run.faults().isEmpty()) {
            tiles.add(tile(headline.recovery(), "until goodput was back at 90%"));
            tiles.add(tile(headline.p99Wait(), "shoppers' wait at p99; median " + headline.medianWait()));
            tiles.add(tile(headline.finished(), "of checkouts begun in a fault finished"));
        }
        tiles.add(tile(headline.amplification(), "organic rate at worst, at " + headline.busiestTier()));
        tiles.add(tile(
                Text.count(run.goodputPerS()) + "/s",
                (run.faults().isEmpty() ? "good answers, p99 " : "good answers before any fault, p99 ")
                        + Text.millis(run.p99Ms())));
        return Html.of(
                """
                <header><p class="kicker">Tallowpay drill</p>
                <h1>%s <span class="quiet">under</span> %s %s</h1>
                <p class="quiet">%s</p>%s%s<div class="tiles">%s</div></header>""",
                run.scenario(),
                run.policy(),
                Html.badge(run.verdict()),
                headline.setting(),
                brokenNotice(),
                voidNotices(run),
                Html.join(tiles.stream()));
    }

    /** Some of these are far down the page. */
    private Html brokenNotice() {
        List<String> names = run.findings().stream()
                .filter(finding -> finding.status() == Status.BROKEN)
                .map(Finding::name)
                .toList();
        return names.isEmpty()
                ? Html.EMPTY
                : Html.of("<p class='notice broken'>Broken: %s</p>", String.join("; ", names));
    }

    static Html voidNotices(Report run) {
        String lead = run.verdict() == Report.Verdict.VOID ? "This run proves nothing" : "Also";
        return Html.join(run.voidCauses().stream().map(cause -> Html.of("<p class='notice'>%s: %s</p>", lead, cause)));
    }

    private static Html tile(String figure, String meaning) {
        return Html.of("<div><b>%s</b><span>%s</span></div>", figure, meaning);
    }

    private Html findings(boolean promises) {
        return Html.join(run.findings().stream()
                .filter(finding -> run.promises().containsKey(finding.name()) == promises)
                .map(this::finding));
    }

    private Html finding(Finding finding) {
        Html evidence = finding.status() != Status.BROKEN || finding.evidence().isEmpty()
                ? Html.EMPTY
                : Html.of(
                        "<pre class='evidence'>%s\n\nReplay: %s</pre>",
                        String.join("\n", finding.evidence()), run.replay());
        return Html.of(
                "<div class='finding'><div>%s</div><code>%s</code>"
                        + "<div>%s<div class='quiet'>Limit: %s</div></div>%s</div>",
                Html.badge(finding.status()), finding.name(), finding.measured(), finding.limit(), evidence);
    }

    private Html charts() {
        Stream<Chart> main = Stream.of(Charts.goodput(run), Charts.waits(run), Charts.amplification(run));
        Stream<Chart> more = Stream.of(
                        Charts.attempts(run), Charts.failures(run), Charts.latency(run), Charts.limits(run))
                .filter(chart -> !chart.lines().isEmpty());
        return Html.of(
                "%s<div class='pair'>%s</div>", Html.join(main.map(Chart::figure)), Html.join(more.map(Chart::figure)));
    }

    private Html faults() {
        if (run.faults().isEmpty()) {
            return Html.EMPTY;
        }
        Html faults = Html.table(
                List.of("Fault", "Time", "Recovery", "p99 wait", "Finished", "Lost", "Refusal p99", "Timed out"),
                run.faults().stream().map(ReportPage::fault));
        Headline headline = new Headline(run);
        Html populations = headline.populations().isEmpty()
                ? Html.EMPTY
                : Html.table(
                        List.of("Population", "Lost", "p99 wait"),
                        headline.populations().stream()
                                .map(name -> Html.row(name, headline.lost(name), headline.p99Wait(name))));
        return Html.of("%s%s%s", faults, populations, TERMS);
    }

    private static Html fault(FaultResult fault) {
        String nodes = fault.nodes().size() > MAX_NODES_NAMED
                ? fault.nodes().size() + " nodes"
                : String.join(", ", fault.nodes());
        return Html.row(
                Html.of("<b>%s</b><div class='quiet'>%s %s</div>", fault.id(), fault.kind(), nodes),
                fault.endS() == null
                        ? Text.format("from %.1f s", fault.startS())
                        : Text.format("%.1f to %.1f s", fault.startS(), fault.endS()),
                Html.of(
                        "%s<div class='quiet'>first attempts %s<br>99.9%% of them %s<br>latency %s</div>",
                        Text.recovery(fault.recoveryS()),
                        Text.recovery(fault.firstAttemptRecoveryS()),
                        Text.recovery(fault.recovery999S()),
                        Text.recovery(fault.latencyRecoveryS())),
                Html.of(
                        "%s<div class='quiet'>median %s</div>",
                        Text.duration(fault.waitP99S()), Text.duration(fault.waitP50S())),
                Html.of(
                        "%s<div class='quiet'>of %s</div>",
                        Text.share(fault.checkoutsFinishedShare()), Text.count((double) fault.checkouts())),
                Text.count((double) fault.checkoutsLost()),
                fault.expiredWaiters() == 0
                        ? Text.millis(fault.refusalP99Ms())
                        : Html.of(
                                "%s<div class='quiet'>apart from %s who waited and expired</div>",
                                Text.millis(fault.refusalP99Ms()), Text.count((double) fault.expiredWaiters())),
                Text.share(fault.timeoutShare()));
    }

    private Html notes() {
        return run.notes().isEmpty() ? Html.EMPTY : Html.of("<pre>%s</pre>", String.join("\n", run.notes()));
    }

    private Html figures() {
        Stream<Html> fixed = Stream.of(
                figure("Organic requests", Text.count((double) run.requests())),
                figure("Attempts", Text.count((double) run.attempts())),
                figure("Warm p50", Text.millis(run.p50Ms())),
                figure("Warm p99.9", Text.millis(run.p999Ms())),
                figure("Server CPU a request", Text.count(run.serverCpuUsPerRequest()) + " µs"),
                figure("Writes left unknown", Text.format("%.3f%%", 100 * run.unknownShare())),
                figure("Amplification by all clients", Text.ratio(run.rawGatewayAmplification())),
                figure("Real connections", Text.count((double) run.connections())),
                figure("Generator lag, p99", Text.millis(run.generatorLagP99Ms())),
                figure("Generator CPU an attempt", Text.count(run.generatorCpuUsPerAttempt()) + " µs"));
        Stream<Html> background = run.backgroundCalls().entrySet().stream()
                .map(calls ->
                        figure("Calls for " + calls.getKey().replace('_', ' '), Text.count((double) calls.getValue())));
        return Html.of("<dl>%s</dl>", Html.join(Stream.concat(fixed, background)));
    }

    private static Html figure(String name, String value) {
        return Html.of("<div><dt>%s</dt><dd>%s</dd></div>", name, value);
    }
}
