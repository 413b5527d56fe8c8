package dev.tallowpay.harness.report;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.drill.Reports;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.matrix.Matrix;
import dev.tallowpay.harness.matrix.Row;
import dev.tallowpay.policies.PolicyName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The results found under some folders, sorted by the command that made them. */
final class FoundResults {
    /** A report of capacity has some of a drill's fields, and others of its own. */
    private static final ObjectReader READER =
            Json.MAPPER.readerFor(Report.class).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    final List<Report> capacities = new ArrayList<>();
    final List<Report> drills = new ArrayList<>();
    final List<Report> compared = new ArrayList<>();
    final List<Report> ofMatrix = new ArrayList<>();
    final List<Row> matrix = new ArrayList<>();

    FoundResults(List<Path> folders) throws IOException {
        Set<Path> files = new TreeSet<>();
        for (Path folder : folders) {
            try (Stream<Path> all = Files.walk(folder.toRealPath())) {
                all.filter(file -> file.endsWith(Reports.JSON) || file.endsWith(Matrix.ROWS))
                        .forEach(files::add);
            }
        }
        if (files.isEmpty()) {
            throw new InputException("there is no " + Reports.JSON + " under " + folders);
        }
        for (Path file : files) {
            if (file.endsWith(Matrix.ROWS)) {
                matrix.addAll(List.of(Json.read(file, Row[].class)));
            } else {
                add(file);
            }
        }
    }

    Stream<Report> all() {
        return Stream.of(capacities, drills, compared, ofMatrix).flatMap(List::stream);
    }

    private void add(Path file) throws IOException {
        JsonNode json = Json.MAPPER.readTree(file.toFile());
        if (!(json instanceof ObjectNode report) || !report.hasNonNull("machines")) {
            throw new InputException(file + " is not a report of this release");
        }
        // Several machines find a capacity together, and 'check' judges their histories afterwards.
        Path joint = file.resolveSibling(Reports.JOINT_CAPACITY);
        if (report.path("scenario").asText().equals("capacity")) {
            if (!Files.exists(joint)) {
                throw new InputException(file + " needs the " + Reports.JOINT_CAPACITY + " of its search beside it");
            }
            report.setAll(Json.read(joint, ObjectNode.class));
        }
        Report run = READER.readValue(report.<JsonNode>without("series"));
        if (report.has("trials")) {
            capacities.add(run);
        } else if (Files.exists(file.resolveSibling(Matrix.ROWS))) {
            ofMatrix.add(run);
        } else if (file.resolveSibling("").endsWith(run.policy())
                || PolicyName.parse(run.policy()) != PolicyName.COORDINATED) {
            compared.add(run);
        } else {
            drills.add(run);
        }
    }
}
