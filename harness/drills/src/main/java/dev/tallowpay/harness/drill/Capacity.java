package dev.tallowpay.harness.drill;

import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.harness.check.Checker;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.faults.CoreSplit;
import dev.tallowpay.harness.history.DrillLog;
import dev.tallowpay.harness.history.Hardware;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.load.Arrivals;
import dev.tallowpay.harness.load.LoadGenerator;
import dev.tallowpay.harness.load.Population;
import dev.tallowpay.harness.load.Rate;
import dev.tallowpay.harness.load.Stream;
import dev.tallowpay.harness.load.Trial;
import dev.tallowpay.harness.load.Workload;
import dev.tallowpay.harness.scenario.ScenarioReader;
import dev.tallowpay.policies.PolicyName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;

/** Measures the highest open-loop rate that a cluster holds with 99.9% good answers and p99 of 50 ms at most. */
public final class Capacity {
    public static final int DEFAULT_HOLD_S = 10;
    public static final int DEFAULT_HIGHEST_RATE = 2_000_000;

    private static final int SEARCHES = 3;

    /** In this time gateways forget the preload's rate. They would take the first, light trials for a silence. */
    private static final Duration REST = Duration.ofSeconds(8);

    private Capacity() {}

    /** Measures, audits the store, checks the history, and writes {@code report.json}. */
    public static CapacityReport measure(
            Topology topology, String mix, Duration confirmation, int highestRate, Path out, Consumer<String> notes)
            throws IOException, InterruptedException {
        Drill.clear(out);
        Measurement found = search(Placing.alone(topology, out), mix, confirmation, highestRate, true, notes);
        notes.accept("checking the history");
        CapacityReport report = report(found, Checker.check(List.of(out)));
        Json.write(out.resolve(Reports.JSON), report);
        return report;
    }

    /** Plays this machine's part of a search on several, and records it without judging the history. */
    public static Measurement record(
            DrillOptions.Machine machine,
            String mix,
            Duration confirmation,
            int highestRate,
            Path out,
            Consumer<String> notes)
            throws IOException, InterruptedException {
        Drill.clear(out);
        Measurement found = search(Placing.among(machine, out), mix, confirmation, highestRate, true, notes);
        Json.write(out.resolve(Reports.JOINT_CAPACITY), found);
        return found;
    }

    /** The rate that a drill's 100% stands for: the median of three searches, each on a cluster of its own. */
    static double forDrills(Topology topology, String mix, Path out, Consumer<String> notes)
            throws IOException, InterruptedException {
        double[] found = new double[SEARCHES];
        for (int i = 0; i < SEARCHES; i++) {
            notes.accept("measuring capacity, search " + (i + 1) + " of " + SEARCHES + "; --capacity skips this");
            Path scratch = Files.createTempDirectory(Files.createDirectories(out), "capacity");
            try {
                found[i] = search(
                                Placing.alone(topology, scratch),
                                mix,
                                Duration.ofSeconds(DEFAULT_HOLD_S),
                                DEFAULT_HIGHEST_RATE,
                                false,
                                notes)
                        .held()
                        .offeredPerS();
            } finally {
                Folders.delete(scratch);
            }
        }
        return median(found, notes);
    }

    /** A search in which no rate was held counts as 0. */
    static double median(double[] found, Consumer<String> notes) throws IOException {
        double[] sorted = DoubleStream.of(found).sorted().toArray();
        double median = sorted[sorted.length / 2];
        if (median == 0) {
            throw new IOException("no rate was held with p99 within 50 ms; is the machine busy?");
        }
        notes.accept(String.format(
                Locale.ROOT,
                "capacity is %,.0f requests/s; the searches found %,.0f to %,.0f",
                median,
                sorted[0],
                sorted[sorted.length - 1]));
        return (double) Math.round(median);
    }

    private static Measurement search(
            Placing placing,
            String mix,
            Duration confirmation,
            int highestRate,
            boolean audited,
            Consumer<String> notes)
            throws IOException, InterruptedException {
        // A scenario's load is a share of the capacity of the cores that its nodes will have.
        CoreSplit cores = placing.coreSplit(ScenarioReader.overloads(mix));
        try (Stage stage = new Stage(placing.cluster(), placing.part(), PolicyName.COORDINATED, List.of(), cores)) {
            stage.up(notes);
            try (Rendezvous others = new Rendezvous(stage.fleet().cluster(), placing, notes);
                    LoadGenerator generator = placing.sendsLoad()
                            ? stage.generator(smooth(ScenarioReader.mix(mix)), placing.loadParts(), notes)
                            : null) {
                others.preload(generator);
                Thread.sleep(REST);
                Resources resources = new Resources(stage.fleet(), System.nanoTime());
                JointTrials trials = new JointTrials(placing, others, resources, generator, cores, notes);
                Trial best;
                try (var _ = cores.confineGenerator()) {
                    best = new CapacitySearch(trials, highestRate)
                            .find(confirmation)
                            .orElse(Trial.NONE);
                }
                if (audited) {
                    Json.write(placing.part().drillLog(), log(stage));
                    others.auditAndPart(generator);
                }
                return trials.measurement(best);
            }
        }
    }

    private static DrillLog log(Stage stage) throws IOException {
        return new DrillLog(
                "capacity",
                PolicyName.COORDINATED.label(),
                stage.size(),
                stage.storeGroups(),
                "",
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                true,
                List.of(),
                Map.of(),
                Hardware.ofThisMachine());
    }

    private static CapacityReport report(Measurement found, Report history) {
        Report.Verdict verdict = history.verdict();
        List<String> voidCauses = new ArrayList<>(history.voidCauses());
        if (verdict == Report.Verdict.PASS && found.limitedByGenerator()) {
            verdict = Report.Verdict.VOID;
            voidCauses.add("the generator lagged before the cluster did; give it hosts of its own with --load-hosts");
        } else if (verdict == Report.Verdict.PASS && !found.held().held()) {
            verdict = Report.Verdict.FAIL;
        }
        return new CapacityReport(verdict, voidCauses, history, found);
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
