package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Slice.Choice;
import dev.tallowpay.harness.history.HistoryReader;
import dev.tallowpay.harness.history.HistoryWriter.Section;
import dev.tallowpay.harness.history.LoadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The three passes over a history: the price changes, then every file, then every shopper. */
final class Passes {
    private Passes() {}

    static Tally run(RunRecord run, Delays delays, List<Choice> choices, Breaches breaches, ExpiredWork expiredWork)
            throws IOException {
        PriceBook prices = prices(run);
        List<RunRecord.File> files = run.files(Section.REQUESTS, Section.AUDIT, Section.PRICES, Section.DELAYS);
        long bytes = 0;
        for (RunRecord.File file : files) {
            bytes += Files.size(file.path());
        }
        var completeness = new CompletenessCheck();
        Tally total = new Tally(run, delays, choices);
        try (Buckets buckets = new Buckets(scratchFolder(run), bytes)) {
            Parallel.forEach(files, file -> {
                Tally tally = new Tally(run, delays, choices);
                try (Buckets.Writer facts = buckets.new Writer()) {
                    HistoryReader.read(
                            file.path(),
                            new Scan(file.log(), run, prices, breaches, facts, tally, expiredWork, completeness));
                }
                synchronized (total) {
                    total.add(tally);
                }
            });
            long written = (long) run.sum(LoadLog::entries);
            if (total.entries != written) {
                throw new IOException(
                        "the history holds " + total.entries + " of the " + written + " entries written to it");
            }
            completeness.judge(breaches);
            boolean audited = run.auditFailure().isEmpty();
            Parallel.forEach(IntStream.range(0, buckets.count()).boxed().toList(), bucket -> {
                for (List<Fact> facts : buckets.read(bucket)) {
                    judge(new Dossier(facts, breaches), run.load(), audited);
                }
            });
        }
        return total;
    }

    private static PriceBook prices(RunRecord run) throws IOException {
        PriceBook prices = new PriceBook(run.load().catalog());
        Parallel.forEach(
                run.files(Section.PRICES),
                file -> HistoryReader.read(
                        file.path(), entry -> prices.add(new Story(entry.getRequest(), file.log()))));
        prices.seal();
        return prices;
    }

    /** Beside the history if that is allowed, because the system's temporary folder is often held in memory. */
    private static Path scratchFolder(RunRecord run) {
        Path beside = run.loads().getFirst().part().folder();
        return Files.isWritable(beside) ? beside : Path.of(System.getProperty("java.io.tmpdir"));
    }

    private static void judge(Dossier dossier, LoadLog log, boolean audited) {
        MoneyCheck money = new MoneyCheck(dossier, log.openingCredit());
        if (audited && log.catalog().offers()) {
            CardCheck.followTheFundersMoney(dossier);
            FeeCheck.check(dossier);
            ShopFeedCheck.check(dossier);
        }
        if (audited) {
            money.effects();
            SaleCheck.check(dossier, log.catalog().sale(), log.parts());
        }
        money.balances(log.catalog().sale());
        CartCheck.check(dossier);
    }
}
