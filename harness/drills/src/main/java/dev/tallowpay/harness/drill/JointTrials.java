package dev.tallowpay.harness.drill;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.tallowpay.harness.faults.CoreSplit;
import dev.tallowpay.harness.load.LoadGenerator;
import dev.tallowpay.harness.load.Trial;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs each trial on all machines at once, and gives them all the same result. The search is a function of
 * those results, so every machine takes the same next step without being told.
 */
final class JointTrials implements CapacitySearch.Trials {
    private final Placing placing;
    private final Rendezvous others;
    private final Resources resources;
    private final @Nullable LoadGenerator generator;
    private final Consumer<String> notes;
    private final List<Trial> trials = new ArrayList<>();
    private final Map<Trial, Cost> costs = new HashMap<>();
    private final int ownCores = Runtime.getRuntime().availableProcessors();
    private final CoreSplit split;
    private int cores;

    /** CPU-us a request. */
    private record Cost(Map<String, Double> byTier, double generator) {
        double servers() {
            return byTier.values().stream().mapToDouble(Double::doubleValue).sum();
        }
    }

    /** @param generator null on a machine that sends no load */
    JointTrials(
            Placing placing,
            Rendezvous others,
            Resources resources,
            @Nullable LoadGenerator generator,
            CoreSplit split,
            Consumer<String> notes) {
        this.placing = placing;
        this.others = others;
        this.resources = resources;
        this.generator = generator;
        this.split = split;
        this.notes = notes;
    }

    @Override
    public Trial run(double perSecond, Duration length, boolean untilLost) throws IOException, InterruptedException {
        others.setOffTogether("ready" + trials.size());
        double[] before = resources.sample().cpuS();
        double ownBefore = ownCpuS();
        Trial own = generator == null ? Trial.NONE : generator.trials().run(perSecond, length, untilLost);
        Trial trial = pool(own);
        double[] after = resources.sample().cpuS();

        double[] cpuS = sum(
                "cpu",
                IntStream.range(0, after.length)
                        .mapToDouble(i -> after[i] - before[i])
                        .toArray());
        double[] counts = sum(
                "counts",
                generator == null ? 0 : (double) generator.trials().lastRequests(),
                ownCores,
                generator == null ? 0 : ownCpuS() - ownBefore);
        Map<String, Double> cpuUsByTier = new LinkedHashMap<>();
        for (Tier tier : Tier.values()) {
            cpuUsByTier.put(tier.label(), cpuS[tier.ordinal()] * 1e6 / Math.max(1, counts[0]));
        }
        Cost cost = new Cost(cpuUsByTier, counts[2] * 1e6 / Math.max(1, counts[0]));
        costs.put(trial, cost);
        cores = (int) counts[1];
        trials.add(trial);
        notes.accept(String.format(
                Locale.ROOT,
                "%,9.0f/s for %5s %4.1f s: %7.3f%% good, p99 %6.1f ms, %5.0f CPU-us a request, %s",
                perSecond,
                untilLost ? "up to" : "",
                length.toMillis() / 1e3,
                100 * trial.goodShare(),
                trial.p99Ms(),
                cost.servers(),
                trial.held() ? "held" : trial.generatorLagged() ? "the generator lagged" : "not held"));
        return trial;
    }

    Measurement measurement(Trial held) {
        Cost cost = costs.getOrDefault(held, requireNonNull(costs.get(trials.getLast())));
        return new Measurement(
                cores, split.generator().size(), held, cost.servers(), cost.byTier(), cost.generator(), trials);
    }

    private static double ownCpuS() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
    }

    private Trial pool(Trial own) throws IOException, InterruptedException {
        double lagged = own.generatorLagged() ? 1 : 0;
        return exchange(
                        "trial",
                        placing.loadParts(),
                        own.offeredPerS(),
                        own.goodputPerS(),
                        own.goodShare(),
                        own.p50Ms(),
                        own.p99Ms(),
                        lagged)
                .stream()
                .map(said -> new Trial(said[0], said[1], said[2], said[3], said[4], said[5] > 0))
                .reduce(Trial::with)
                .orElseThrow();
    }

    private double[] sum(String what, double... own) throws IOException, InterruptedException {
        double[] sums = new double[own.length];
        for (double[] said : exchange(what, placing.parts(), own)) {
            Arrays.setAll(sums, i -> sums[i] + said[i]);
        }
        return sums;
    }

    /** The numbers go as floats, which are short enough for a request's id. */
    private List<double[]> exchange(String what, int speakers, double... own) throws IOException, InterruptedException {
        String words =
                DoubleStream.of(own).mapToObj(n -> Float.toString((float) n)).collect(joining(","));
        return others.exchange(what + trials.size(), speakers, words).stream()
                .map(said -> Arrays.stream(said.split(","))
                        .mapToDouble(Double::parseDouble)
                        .toArray())
                .toList();
    }
}
