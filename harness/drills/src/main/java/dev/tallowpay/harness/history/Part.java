package dev.tallowpay.harness.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** One machine's record of a run: the folder {@code part-N} in the run's output folder. */
public record Part(Path run, int index) {
    private static final String PREFIX = "part-";

    /** The parts found in a run's output folder, in order. */
    public static List<Part> in(Path run) throws IOException {
        try (Stream<Path> files = Files.list(run)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches(PREFIX + "\\d{1,4}"))
                    .map(name -> new Part(run, Integer.parseInt(name.substring(PREFIX.length()))))
                    .sorted(Comparator.comparingInt(Part::index))
                    .toList();
        }
    }

    public Path folder() {
        return run.resolve(PREFIX + index);
    }

    /** A {@link DrillLog}. */
    public Path drillLog() {
        return folder().resolve("drill.json");
    }

    /** What the generator says of itself. */
    public Path loadLog() {
        return folder().resolve("load.json");
    }

    /** Every attempt, and the final audit. */
    public Path history() {
        return folder().resolve("history");
    }

    /** The files that the nodes' work recorders write. */
    public Path nodes() {
        return folder().resolve("nodes");
    }

    /** A {@link NodeSeal}. */
    public Path nodeSeal() {
        return folder().resolve("nodes.json");
    }
}
