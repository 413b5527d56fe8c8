package dev.tallowpay.harness.drill;

import dev.tallowpay.cluster.Topology;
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

/** Measures the highest open-loop rate that a cluster holds with 99.9% good answers and p99 of 50 ms at most. */
public final class Capacity {
    private static final Duration QUICK_CONFIRMATION = Duration.ofSeconds(4);

    private Capacity() {}

    /** Measures, audits the store, checks the history, and writes {@code report.json}. */
    public static CapacityReport measure(
            Topology topology, String mix, Duration confirmation, Path out, Consumer<String> notes)
            throws IOException, InterruptedException {
        Drill.clear(out);
        Measurement found = search(Placing.alone(topology, out), mix, confirmation, true, notes);
        notes.accept("checking the history");
        CapacityReport report = report(found, Checker.check(List.of(out)));
        Json.write(out.resolve(Reports.JSON), report);
        return report;
    }

    /** Plays this machine's part of a search on several, and records it without judging the history. */
    public static Measurement record(
            DrillOptions.Machine machine, String mix, Duration confirmation, Path out, Consumer<String> notes)
            throws IOException, InterruptedException {
        Drill.clear(out);
        Measurement found = search(Placing.among(machine, out), mix, confirmation, true, notes);
        Json.write(out.resolve(Reports.JOINT_CAPACITY), found);
        return found;
    }

    /** A quicker measurement, on a cluster of its own, that leaves no record. */
    static double estimate(Topology topology, String mix, Path out, Consumer<String> notes)
            throws IOException, InterruptedException {
        notes.accept("measuring capacity first; --capacity skips this");
        Path scratch = Files.createTempDirectory(Files.createDirectories(out), "capacity");
        try {
            Measurement found = search(Placing.alone(topology, scratch), mix, QUICK_CONFIRMATION, false, notes);
            if (!found.held().held()) {
                throw new IOException("no rate was held with p99 within 50 ms; is the machine busy?");
            }
            notes.accept(String.format(
                    Locale.ROOT, "capacity is %,.0f requests/s", found.held().offeredPerS()));
            if (found.forDrillsPerS() > found.held().offeredPerS()) {
                notes.accept(String.format(
                        Locale.ROOT,
                        "that is far below what the cluster served; is the machine busy? Using %,.0f",
                        found.forDrillsPerS()));
            }
            return Math.round(found.forDrillsPerS());
        } finally {
            Folders.delete(scratch);
        }
    }

    private static Measurement search(
            Placing placing, String mix, Duration confirmation, boolean audited, Consumer<String> notes)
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
                Resources resources = new Resources(stage.fleet(), System.nanoTime());
                JointTrials trials = new JointTrials(placing, others, resources, generator, cores, notes);
                Trial best;
                try (var _ = cores.confineGenerator()) {
                    best = new CapacitySearch(trials).find(confirmation).orElse(Trial.NONE);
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
