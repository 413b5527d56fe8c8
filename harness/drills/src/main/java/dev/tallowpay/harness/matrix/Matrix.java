package dev.tallowpay.harness.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.files.Folders;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.drill.Drill;
import dev.tallowpay.harness.drill.DrillOptions;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.history.Part;
import dev.tallowpay.harness.report.Summary;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs chains of the fault matrix one after the other, each in a folder of its own. */
public final class Matrix {
    public static final String ROWS = "rows.json";

    private Matrix() {}

    /**
     * Runs the chains. Histories are large, so only those of drills that did not pass are kept.
     *
     * @param common the options of every drill; capacity is measured once, with its scenario, if not given
     */
    public static void run(List<Chain> chains, DrillOptions common, Consumer<String> notes)
            throws IOException, InterruptedException {
        double capacityPerS = common.capacityPerS() != null ? common.capacityPerS() : Drill.capacityFor(common, notes);
        for (int i = 0; i < chains.size(); i++) {
            Chain chain = chains.get(i);
            notes.accept("drill %s of %s: %s".formatted(i + 1, chains.size(), chain.name()));
            Path folder = Files.createDirectories(common.out().resolve(chain.name()));
            Path scenario = Files.writeString(folder.resolve(chain.name() + ".yaml"), chain.scenario());
            List<Row> rows = run(
                    chain,
                    new DrillOptions(
                            scenario.toString(),
                            folder,
                            common.topology(),
                            common.policy(),
                            common.seed(),
                            capacityPerS,
                            null));
            Json.write(folder.resolve(ROWS), rows);
            rows.forEach(row -> notes.accept(row.line()));
        }
    }

    /** The rows found under this folder, in the matrix's order. A case that was run twice shows twice. */
    public static List<Row> rows(Path folder) throws IOException {
        Map<String, List<Row>> found = new HashMap<>();
        try (Stream<Path> files = Files.find(folder, 4, (file, _) -> file.endsWith(ROWS))) {
            for (Path file : files.sorted().toList()) {
                for (Row row : Json.read(file, Row[].class)) {
                    found.computeIfAbsent(row.name(), _ -> new ArrayList<>()).add(row);
                }
            }
        }
        return Case.all().stream()
                .flatMap(each -> found.getOrDefault(each.name(), List.of()).stream())
                .toList();
    }

    private static List<Row> run(Chain chain, DrillOptions options) throws IOException, InterruptedException {
        try (PrintStream log =
                new PrintStream(options.out().resolve("drill.log").toFile(), UTF_8)) {
            Report report = Drill.run(options, log::println);
            log.println(Summary.of(report));
            if (report.verdict() == Report.Verdict.PASS) {
                Part part = new Part(options.out(), 0);
                Folders.delete(part.history());
                Folders.delete(part.nodes());
            }
            return IntStream.range(0, chain.cases().size())
                    .mapToObj(i -> Row.of(chain, i, report))
                    .toList();
        } catch (IOException | ClusterException e) {
            return chain.cases().stream()
                    .map(each -> Row.aborted(each.name(), e.toString()))
                    .toList();
        }
    }
}
