package dev.tallowpay.harness.matrix;

import dev.tallowpay.cluster.ClusterException;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Status;
import dev.tallowpay.harness.drill.Drill;
import dev.tallowpay.harness.drill.DrillOptions;
import dev.tallowpay.harness.faults.Folders;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.history.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs cases of the fault matrix one after the other, each in a folder of its own. */
public final class Matrix {
    private static final String ROW = "row.json";

    private Matrix() {}

    /**
     * Runs the cases. Histories are large, so only those of runs that broke a promise are kept.
     *
     * @param common the options of every drill; capacity is measured once, with its scenario, if not given
     */
    public static void run(List<Case> cases, DrillOptions common, Consumer<String> notes)
            throws IOException, InterruptedException {
        double capacityPerS = common.capacityPerS() != null ? common.capacityPerS() : Drill.capacityFor(common, notes);
        for (int i = 0; i < cases.size(); i++) {
            Case next = cases.get(i);
            notes.accept("case %d of %d: %s".formatted(i + 1, cases.size(), next.name()));
            Path folder = Files.createDirectories(common.out().resolve(next.name()));
            String scenario = next.scenario() == null
                    ? "chaos"
                    : Files.writeString(folder.resolve(next.name() + ".yaml"), next.scenario())
                            .toString();
            Row row = run(
                    next,
                    new DrillOptions(
                            scenario, folder, common.topology(), common.policy(), next.seed(), capacityPerS, null));
            Json.write(folder.resolve(ROW), row);
            notes.accept(row.line());
        }
    }

    /** The rows found under this folder, in the matrix's order. A case that was run twice shows twice. */
    public static List<Row> rows(Path folder) throws IOException {
        Map<String, List<Row>> found = new HashMap<>();
        try (Stream<Path> files = Files.find(folder, 4, (file, _) -> file.endsWith(ROW))) {
            for (Path file : files.sorted().toList()) {
                Row row = Json.read(file, Row.class);
                found.computeIfAbsent(row.name(), _ -> new ArrayList<>()).add(row);
            }
        }
        return Case.all().stream()
                .flatMap(each -> found.getOrDefault(each.name(), List.of()).stream())
                .toList();
    }

    private static Row run(Case next, DrillOptions options) throws IOException, InterruptedException {
        Queue<String> log = new ConcurrentLinkedQueue<>();
        try {
            Report report = Drill.run(options, log::add);
            if (!report.promises().containsValue(Status.BROKEN)) {
                Part part = new Part(options.out(), 0);
                Folders.delete(part.history());
                Folders.delete(part.nodes());
            }
            return Row.of(next.name(), report);
        } catch (IOException | ClusterException e) {
            return Row.aborted(next.name(), e.toString());
        } finally {
            Files.write(options.out().resolve("drill.log"), log);
        }
    }
}
