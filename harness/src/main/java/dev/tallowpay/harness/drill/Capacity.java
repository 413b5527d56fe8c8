package dev.tallowpay.harness.drill;

import dev.tallowpay.cluster.Topology;
import dev.tallowpay.harness.check.Checker;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.faults.Folders;
import dev.tallowpay.harness.history.DrillLog;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.load.Arrivals;
import dev.tallowpay.harness.load.LoadGenerator;
import dev.tallowpay.harness.load.Population;
import dev.tallowpay.harness.load.Rate;
import dev.tallowpay.harness.load.Stream;
import dev.tallowpay.harness.load.Trial;
import dev.tallowpay.harness.load.Workload;
import dev.tallowpay.policies.PolicyName;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Measures the highest open-loop rate that a cluster holds with 99.9% good answers and p99 of 50 ms at most. */
public final class Capacity {
    private static final Duration QUICK_CONFIRMATION = Duration.ofSeconds(4);

    private final Consumer<String> notes;
    private final List<Trial> trials = new ArrayList<>();
    private final Map<String, Double> cpuUsByTier = new LinkedHashMap<>();

    private Capacity(Consumer<String> notes) {
        this.notes = notes;
    }

    /** Measures, audits the store, checks the history, and writes {@code report.json}. */
    public static CapacityReport measure(
            Topology topology, Workload workload, Duration confirmation, Path out, Consumer<String> notes)
            throws IOException, InterruptedException {
        Drill.clear(out);
        Capacity capacity = new Capacity(notes);
        Optional<Trial> best = capacity.search(topology, workload, confirmation, out, true);
        notes.accept("checking the history");
        CapacityReport report = capacity.report(best, Checker.check(List.of(out)));
        Json.write(out.resolve(Reports.JSON), report);
        return report;
    }

    /** A quicker measurement, on a cluster of its own, that leaves no record. */
    static double estimate(Topology topology, Workload workload, Path out, Consumer<String> notes)
            throws IOException, InterruptedException {
        notes.accept("measuring capacity first; --capacity skips this");
        Path scratch = Files.createTempDirectory(Files.createDirectories(out), "capacity");
        try {
            Trial best = new Capacity(notes)
                    .search(topology, workload, QUICK_CONFIRMATION, scratch, false)
                    .orElseThrow(() -> new IOException("no rate was held with p99 within 50 ms; is the machine busy?"));
            notes.accept("capacity is %,.0f requests/s".formatted(best.offeredPerS()));
            return Math.round(best.offeredPerS());
        } finally {
            Folders.delete(scratch);
        }
    }

    private Optional<Trial> search(
            Topology topology, Workload workload, Duration confirmation, Path out, boolean audited)
            throws IOException, InterruptedException {
        Placing placing = Placing.alone(topology, out);
        try (Stage stage = new Stage(placing.cluster(), placing.part(), PolicyName.COORDINATED, List.of())) {
            stage.up(notes);

            try (LoadGenerator generator = stage.generator(smooth(workload), 1, notes)) {
                generator.preload();
                Resources resources = new Resources(stage.fleet(), System.nanoTime());
                Optional<Trial> best = new CapacitySearch(
                                (rate, length, untilLost) -> trial(generator, resources, rate, length, untilLost))
                        .find(confirmation);
                if (audited) {
                    generator.audit();
                    Json.write(
                            placing.part().drillLog(),
                            new DrillLog(
                                    "capacity",
                                    PolicyName.COORDINATED.label(),
                                    stage.size(),
                                    "",
                                    List.of(),
                                    List.of(),
                                    List.of(),
                                    List.of(),
                                    true,
                                    List.of(),
                                    Map.of()));
                }
                return best;
            }
        }
    }

    private Trial trial(LoadGenerator generator, Resources resources, double rate, Duration length, boolean untilLost)
            throws IOException, InterruptedException {
        double[] before = resources.sample().cpuS();
        Trial trial = generator.trial(rate, length, untilLost);
        double[] after = resources.sample().cpuS();
        double requests = Math.max(1, generator.progress().organic());
        for (Tier tier : Tier.values()) {
            cpuUsByTier.put(tier.label(), (after[tier.ordinal()] - before[tier.ordinal()]) * 1e6 / requests);
        }
        trials.add(trial);
        notes.accept("%,9.0f/s for %5s %4.1f s: %7.3f%% good, p99 %6.1f ms, %5.0f CPU-us a request, %s"
                .formatted(
                        rate,
                        untilLost ? "up to" : "",
                        length.toMillis() / 1e3,
                        100 * trial.goodShare(),
                        trial.p99Ms(),
                        cpuUs(),
                        trial.held() ? "held" : trial.generatorLagged() ? "the generator lagged" : "not held"));
        return trial;
    }

    private double cpuUs() {
        return cpuUsByTier.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    private CapacityReport report(Optional<Trial> best, Report history) {
        Report.Verdict verdict = history.verdict();
        List<String> voidCauses = new ArrayList<>(history.voidCauses());
        if (best.isEmpty() && verdict == Report.Verdict.PASS) {
            verdict = trials.getLast().generatorLagged() ? Report.Verdict.VOID : Report.Verdict.FAIL;
            if (verdict == Report.Verdict.VOID) {
                voidCauses.add("the generator lagged even at the lowest rate");
            }
        }
        Trial trial = best.orElse(new Trial(0, 0, 0, 0, 0, false));
        return new CapacityReport(
                verdict,
                voidCauses,
                history,
                Runtime.getRuntime().availableProcessors(),
                trial,
                cpuUs(),
                cpuUsByTier,
                trials);
    }

    /** Capacity is that of the workload's requests, in its opening proportions, from well-behaved devices. */
    private static Workload smooth(Workload workload) {
        List<Stream> streams = workload.streams().stream()
                .map(stream -> new Stream(
                        stream.name(),
                        Population.ours(
                                stream.population().name(), stream.population().devices()),
                        new Arrivals.Poisson(Rate.steady(Math.max(1, openingRate(stream.arrivals())))),
                        stream.mix(),
                        stream.shape(),
                        stream.keys()))
                .toList();
        return new Workload(workload.seed(), workload.duration(), workload.market(), streams);
    }

    private static double openingRate(Arrivals arrivals) {
        return switch (arrivals) {
            case Arrivals.Poisson poisson -> poisson.rate().points().getFirst().perSecond();
            case Arrivals.Bursty bursty -> bursty.rate().points().getFirst().perSecond();
            case Arrivals.Aligned aligned -> aligned.rate().points().getFirst().perSecond();
            case Arrivals.ClosedLoop _ -> 0;
        };
    }
}
