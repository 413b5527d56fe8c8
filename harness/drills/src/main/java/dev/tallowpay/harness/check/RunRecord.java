package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.DrillLog;
import dev.tallowpay.harness.history.HistoryReader;
import dev.tallowpay.harness.history.HistoryWriter.Section;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.history.LoadLog;
import dev.tallowpay.harness.history.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * The parts of one run, put together. The checker's times are microseconds since the run's start.
 *
 * @param loads the parts that sent load; a machine that only ran nodes has none
 */
record RunRecord(List<Part> parts, List<DrillLog> drills, List<Load> loads, Faults faults) {
    record Load(Part part, LoadLog log) {}

    /** One file of a history, and the log that it is to be read by. */
    record File(Path path, LoadLog log) {}

    /** Throws unless the folders hold one whole run. */
    static RunRecord read(List<Path> folders) throws IOException {
        List<Part> parts = new ArrayList<>();
        for (Path folder : folders) {
            List<Part> found = Files.isDirectory(folder) ? Part.in(folder) : List.of();
            require(!found.isEmpty(), folder + " is not the output folder of a drill");
            parts.addAll(found);
        }
        Set<Integer> indexes = new HashSet<>();
        List<DrillLog> drills = new ArrayList<>();
        List<Load> loads = new ArrayList<>();
        for (Part part : parts) {
            require(indexes.add(part.index()), "part " + part.index() + " is there twice; these are different runs");
            require(Files.exists(part.drillLog()), part.folder() + " is from a drill that did not finish");
            drills.add(Json.read(part.drillLog(), DrillLog.class));
            if (Files.exists(part.loadLog())) {
                loads.add(new Load(part, Json.read(part.loadLog(), LoadLog.class)));
            }
        }
        require(!loads.isEmpty(), "none of the parts sent any load");
        LoadLog first = loads.getFirst().log();
        require(
                loads.size() == first.parts(),
                "the run had load from " + first.parts() + " machines, and these folders hold " + loads.size());
        for (Load load : loads) {
            boolean sameStart = first.durationS() == 0 || load.log().startNanos() == first.startNanos();
            require(sameStart && load.log().seed() == first.seed(), load.part().folder() + " is from another run");
        }
        return new RunRecord(parts, drills, loads, Faults.merge(drills));
    }

    private static void require(boolean holds, String otherwise) throws IOException {
        if (!holds) {
            throw new IOException(otherwise);
        }
    }

    static long micros(double seconds) {
        return Math.round(seconds * 1e6);
    }

    /** For what all parts have in common. */
    LoadLog load() {
        return loads.getFirst().log();
    }

    DrillLog drill() {
        return drills.getFirst();
    }

    double sum(ToDoubleFunction<LoadLog> figure) {
        return loads.stream().map(Load::log).mapToDouble(figure).sum();
    }

    double most(ToDoubleFunction<LoadLog> figure) {
        return loads.stream().map(Load::log).mapToDouble(figure).max().orElseThrow();
    }

    /** Whether there was a timed run, and not just trials. */
    boolean timed() {
        return load().durationS() > 0;
    }

    long durationUs() {
        return micros(load().durationS());
    }

    /** Until then every machine kept its organic load up. */
    long stoppedUs() {
        return micros(-most(log -> -log.stoppedS()));
    }

    /** The end of the warm period. */
    long warmUntilUs() {
        return Math.clamp(faults.firstStartUs(), 0, durationUs());
    }

    /** Why the final read is incomplete; empty if it is whole. */
    String auditFailure() {
        return loads.stream()
                .map(load -> load.log().auditFailure())
                .filter(why -> !why.isEmpty())
                .findFirst()
                .orElse("");
    }

    List<File> files(Section... sections) throws IOException {
        List<File> files = new ArrayList<>();
        for (Section section : sections) {
            for (Load load : loads) {
                HistoryReader.files(load.part(), section).forEach(path -> files.add(new File(path, load.log())));
            }
        }
        return files;
    }
}
