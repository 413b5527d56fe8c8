package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.history.NodeSeal;
import dev.tallowpay.harness.history.Part;
import dev.tallowpay.policies.record.WorkLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Which nodes' records can be trusted, and which are lacking. */
final class NodeRecords {
    private static final int NAMES_SHOWN = 6;

    /** The files that are as they were sealed. */
    final List<Path> intact = new ArrayList<>();

    private final Set<String> inNoPart = new TreeSet<>();
    private final Set<String> lacking = new TreeSet<>();

    NodeRecords(RunRecord run) throws IOException {
        run.drill()
                .nodes()
                .forEach((tier, count) -> IntStream.range(0, count).forEach(i -> inNoPart.add(tier + "-" + i)));
        for (Part part : run.parts()) {
            if (Files.exists(part.nodeSeal())) {
                add(part, Json.read(part.nodeSeal(), NodeSeal.class));
            }
        }
    }

    private void add(Part part, NodeSeal seal) throws IOException {
        seal.nodes().forEach(inNoPart::remove);
        Set<String> unrecorded = new HashSet<>(seal.nodes());
        for (String name : seal.checksums().keySet()) {
            Path file = part.nodes().resolve(name);
            unrecorded.remove(WorkLog.nodeOf(file));
            if (seal.matches(file)) {
                intact.add(file);
            } else {
                lacking.add(WorkLog.nodeOf(file));
            }
        }
        lacking.addAll(unrecorded);
    }

    /** Why a whole machine's record, and so any fault that it inflicted, is unknown. */
    Optional<String> missingPart() {
        return naming("no finished part of the run holds the records of ", inNoPart);
    }

    /** Why some of the work that was done is unknown, in the parts that are there. */
    Optional<String> missingWork() {
        return naming("the records are missing or damaged for ", lacking);
    }

    private static Optional<String> naming(String lead, Collection<String> nodes) {
        if (nodes.isEmpty()) {
            return Optional.empty();
        }
        String some = nodes.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", "));
        return Optional.of(
                lead + some + (nodes.size() > NAMES_SHOWN ? " and " + (nodes.size() - NAMES_SHOWN) + " more" : ""));
    }
}
