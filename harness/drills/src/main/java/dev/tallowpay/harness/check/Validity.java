package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.DrillLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/** What went wrong with the run itself, as opposed to the cluster, and which findings that leaves unproven. */
final class Validity {
    /**
     * Latency counts from the planned start, so a late generator can only make it look worse. What a lag can
     * fake is the shape of the traffic, and that is judged in windows of a second.
     */
    private static final double LAG_P99_LIMIT_MS = 250;

    private static final double LAG_LIMIT_MS = 1_000;

    private final List<String> ofLoad = new ArrayList<>();
    private final List<String> ofFaults = new ArrayList<>();
    private final List<String> ofRecords = new ArrayList<>();

    Validity(RunRecord run, NodeRecords records) {
        run.loads().stream()
                .map(load -> load.log().shortage())
                .filter(Objects::nonNull)
                .distinct()
                .forEach(ofLoad::add);
        double p99Ms = run.most(log -> log.lag().percentile99Ms());
        double maxMs = run.most(log -> log.lag().maxMs());
        if (p99Ms > LAG_P99_LIMIT_MS || maxMs > LAG_LIMIT_MS) {
            ofLoad.add(String.format(
                    Locale.ROOT, "the generator lagged: by %.0f ms at p99, and %.0f ms at worst", p99Ms, maxMs));
        }
        run.drills().stream().map(DrillLog::voidCauses).forEach(ofFaults::addAll);
        if (run.timed()) {
            records.missingPart().ifPresent(ofFaults::add);
            records.missingPart().ifPresent(ofRecords::add);
            records.missingWork().ifPresent(ofRecords::add);
        }
    }

    List<String> voidCauses() {
        return Stream.of(ofLoad, ofFaults, ofRecords)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** A finding about traffic that was not the scenario's says nothing of the cluster, whichever way it fell. */
    Finding ofTraffic(Finding finding) {
        return ofLoad.isEmpty() ? finding : finding.unproven(ofLoad.getFirst());
    }

    /** For a finding that rests on the nodes' counts. A breach among those that are there is still one. */
    Finding ofWork(Finding finding) {
        return ofTraffic(heldOnlyWithout(ofRecords, finding));
    }

    /** For a finding that rests on the faults having been what the log says. */
    Finding ofFaults(Finding finding) {
        return ofTraffic(heldOnlyWithout(ofFaults, finding));
    }

    private static Finding heldOnlyWithout(List<String> causes, Finding finding) {
        return causes.isEmpty() || finding.status() == Status.BROKEN ? finding : finding.unproven(causes.getFirst());
    }
}
