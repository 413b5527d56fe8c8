package dev.tallowpay.harness.drill;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.faults.PrivateNetwork;
import dev.tallowpay.harness.history.Part;
import dev.tallowpay.harness.scenario.Scenario;
import dev.tallowpay.harness.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** A drill from end to end: read the scenario, measure capacity, record a run, judge the record. */
public final class Drill {
    private Drill() {}

    /**
     * Runs a whole drill on this machine, and writes its history and reports.
     *
     * @param notes told of progress, a line at a time, from several threads
     */
    public static Report run(DrillOptions options, Consumer<String> notes) throws IOException, InterruptedException {
        record(options, notes);
        notes.accept("checking the history");
        return Reports.check(List.of(options.out()), options.out());
    }

    /** Plays this machine's part and records it, without judging it. */
    public static void record(DrillOptions options, Consumer<String> notes) throws IOException, InterruptedException {
        Scenario scenario = scenario(options);
        List<String> isolation = scenario.needsPrivateNetwork() ? PrivateNetwork.launcher() : List.of();
        clear(options.out());
        DrillOptions resolved = options;
        if (scenario.needsCapacity() && options.capacityPerS() == null) {
            resolved = options.withCapacity(capacityFor(options, notes));
        }
        if (isolation.isEmpty()) {
            new Run(scenario, resolved, null, notes).record();
        } else {
            IsolatedRun.record(isolation, resolved, notes);
        }
    }

    /** Whether the scenario gives any rate as a share of capacity. */
    public static boolean needsCapacity(DrillOptions options) throws IOException {
        return scenario(options).needsCapacity();
    }

    /** The product's capacity for the scenario's mix, whatever the policy: rivals face the same load. */
    public static double capacityFor(DrillOptions options, Consumer<String> notes)
            throws IOException, InterruptedException {
        if (options.machine() != null) {
            throw new InputException(
                    "the scenario's rates are shares of capacity; on several machines, give --capacity");
        }
        Scenario scenario = scenario(options);
        return Capacity.forDrills(scenario.topology(), options.scenario(), options.out(), notes);
    }

    static Scenario scenario(DrillOptions options) throws IOException {
        Topology topology = null;
        if (options.machine() != null) {
            topology = Cluster.open(options.machine().dir()).topology();
        } else if (options.topology() != null) {
            topology = Topology.load(options.topology());
        }
        return ScenarioReader.read(options.scenario(), topology, options.seed(), options.machine() != null);
    }

    /** Removes an earlier run's record and reports, and nothing else. */
    static void clear(Path out) throws IOException {
        if (Files.exists(out) && !Files.isDirectory(out)) {
            throw new InputException(out + " is not a folder");
        }
        for (Part part : Part.in(Files.createDirectories(out))) {
            Folders.delete(part.folder());
        }
        Files.deleteIfExists(out.resolve(Reports.JSON));
        Files.deleteIfExists(out.resolve(Reports.HTML));
    }
}
