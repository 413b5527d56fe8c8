package dev.tallowpay.cli;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.harness.drill.DrillOptions;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** This machine's place in a run on several. */
class MachineOptions {
    static final String HEADING = "%nOn several machines, run the same command on each with its own --host:%n";

    @Option(names = "--dir", paramLabel = "D", required = true, description = "A copy of one folder from 'init'.")
    private Path dir = Path.of("");

    @Option(names = "--host", paramLabel = "H", required = true, description = "This machine in D's topology.")
    private String host = "";

    @Option(names = "--load-hosts", paramLabel = "H", split = ",", description = "Who sends load. Default: all.")
    private List<String> loadHosts = new ArrayList<>();

    static void refuseTopology(@Nullable String topology) {
        if (topology != null) {
            throw new InputException("with --host the topology is that of --dir; leave out --topology");
        }
    }

    static String recordedIn(Path out) {
        return "Recorded in " + out + ". Gather every machine's folder, and run 'check' on them.";
    }

    DrillOptions.Machine machine(@Nullable Instant startAt) {
        return new DrillOptions.Machine(dir, host, loadHosts, startAt);
    }
}
