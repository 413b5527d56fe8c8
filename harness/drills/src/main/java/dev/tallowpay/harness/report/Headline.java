package dev.tallowpay.harness.report;

import dev.tallowpay.harness.check.Report;
import dev.tallowpay.harness.check.Report.FaultResult;
import dev.tallowpay.harness.check.Report.Shoppers;
import dev.tallowpay.harness.check.Status;
import dev.tallowpay.rpc.Tier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The few figures by which a run is told apart from another. With several faults or runs, each is the worst. */
record Headline(List<Report> runs) {
    Headline(Report run) {
        this(List.of(run));
    }

    String recovery() {
        return slowest(FaultResult::recoveryS);
    }

    private String slowest(Function<FaultResult, @Nullable Double> recoveryS) {
        return faults().map(fault -> Objects.requireNonNullElse(recoveryS.apply(fault), Double.POSITIVE_INFINITY))
                .max(Double::compare)
                .map(Text::recovery)
                .orElse(Text.NONE);
    }

    String finished() {
        return Text.share(faults().map(FaultResult::checkoutsFinishedShare)
                .filter(Objects::nonNull)
                .min(Double::compare)
                .orElse(null));
    }

    String lost() {
        return faults().map(fault -> (double) fault.checkoutsLost())
                .max(Double::compare)
                .map(Text::count)
                .orElse(Text.NONE);
    }

    String medianWait() {
        return longest(FaultResult::waitP50S);
    }

    String p99Wait() {
        return longest(FaultResult::waitP99S);
    }

    private String longest(Function<FaultResult, @Nullable Double> waitS) {
        return Text.duration(faults().map(waitS)
                .filter(Objects::nonNull)
                .max(Double::compare)
                .orElse(null));
    }

    /** The populations whose checkouts a fault affected; none if there is only one. */
    List<String> populations() {
        List<String> names = faults().flatMap(fault -> fault.populations().entrySet().stream())
                .filter(population -> population.getValue().checkouts() > 0)
                .map(Map.Entry::getKey)
                .distinct()
                .toList();
        return names.size() > 1 ? names : List.of();
    }

    String lost(String population) {
        return shoppers(population)
                .map(some -> (double) some.checkoutsLost())
                .max(Double::compare)
                .map(Text::count)
                .orElse(Text.NONE);
    }

    String p99Wait(String population) {
        return Text.duration(shoppers(population)
                .map(Shoppers::waitP99S)
                .filter(Objects::nonNull)
                .max(Double::compare)
                .orElse(null));
    }

    private Stream<Shoppers> shoppers(String population) {
        return faults().map(fault -> fault.populations().get(population)).filter(Objects::nonNull);
    }

    String amplification() {
        return runs.stream()
                .flatMap(run -> run.amplification().values().stream())
                .max(Double::compare)
                .map(Text::ratio)
                .orElse(Text.NONE);
    }

    String busiestTier() {
        return runs.stream()
                .flatMap(run -> run.amplification().entrySet().stream())
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse("any tier");
    }

    String promisesHeld() {
        Report run = runs.getFirst();
        long held = run.promises().values().stream().filter(Status.HELD::equals).count();
        return held + " of " + run.promises().size();
    }

    String setting() {
        Report run = runs.getFirst();
        String nodes = Arrays.stream(Tier.values())
                .map(tier -> run.nodes().getOrDefault(tier.label(), 0) + " " + tier.label())
                .collect(Collectors.joining(", "));
        return Text.format(
                "%s requests/s from %s devices; %s nodes; seed %d",
                Text.count(run.offeredPerS()), Text.count((double) run.devices()), nodes, run.seed());
    }

    private Stream<FaultResult> faults() {
        return runs.stream().flatMap(run -> run.faults().stream());
    }
}
