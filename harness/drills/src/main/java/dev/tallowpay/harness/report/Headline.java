package dev.tallowpay.harness.report;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Report.FaultResult;
import dev.tallowpay.harness.check.Status;
import dev.tallowpay.rpc.Tier;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The few figures by which a run is told apart from another. With several faults, each is the worst. */
record Headline(Report run) {
    String recovery() {
        return run.faults().stream()
                .map(Headline::recoveryS)
                .max(Double::compare)
                .map(Headline::seconds)
                .orElse(Text.NONE);
    }

    static String recovery(FaultResult fault) {
        return seconds(recoveryS(fault));
    }

    private static double recoveryS(FaultResult fault) {
        return Objects.requireNonNullElse(fault.recoveryS(), Double.POSITIVE_INFINITY);
    }

    private static String seconds(double seconds) {
        return Double.isFinite(seconds) ? Text.format("%.1f s", seconds) : "not seen";
    }

    String finished() {
        return Text.share(run.faults().stream()
                .map(FaultResult::checkoutsFinishedShare)
                .filter(Objects::nonNull)
                .min(Double::compare)
                .orElse(null));
    }

    String medianWait() {
        return run.faults().stream()
                .map(FaultResult::checkoutsFinishedP50S)
                .max(Double::compare)
                .map(Headline::seconds)
                .orElse(Text.NONE);
    }

    String amplification() {
        return run.amplification().values().stream()
                .max(Double::compare)
                .map(Text::ratio)
                .orElse(Text.NONE);
    }

    String busiestTier() {
        return run.amplification().entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse("any tier");
    }

    String promisesHeld() {
        long held = run.promises().values().stream().filter(Status.HELD::equals).count();
        return held + " of " + run.promises().size();
    }

    String setting() {
        String nodes = Arrays.stream(Tier.values())
                .map(tier -> run.nodes().getOrDefault(tier.label(), 0) + " " + tier.label())
                .collect(Collectors.joining(", "));
        return Text.format(
                "%s requests/s from %s devices; %s nodes; seed %d",
                Text.count(run.offeredPerS()), Text.count((double) run.devices()), nodes, run.seed());
    }
}
