package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Kind;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** How the new reads fared, and the new checkouts of each store group and of each population, by the step in which they began. */
final class Cohorts {
    private static final double NEARLY_ALL = 0.999;

    private record Counts(long[] begun, long[] goodAtOnce) {
        Counts(int steps) {
            this(new long[steps], new long[steps]);
        }
    }

    private final int steps;
    private final StoreGroups groups;
    private final Map<Integer, Counts> byGroup = new HashMap<>();
    private final Map<String, Counts> byPopulation = new HashMap<>();
    private final Counts reads;

    Cohorts(int steps, StoreGroups groups) {
        this.steps = steps;
        this.groups = groups;
        reads = new Counts(steps);
    }

    void add(Story story, Result result) {
        long step = Math.floorDiv(story.issuedUs(), Timeline.STEP_US);
        if (step >= 0 && step < steps) {
            Attempt good = result.good();
            boolean atOnce = good != null && story.isFirstTry(good);
            if (story.kind == Kind.CHECKOUT) {
                count(of(byGroup, groups.of(story.request.getShopper())), (int) step, atOnce);
                count(of(byPopulation, story.stream.population()), (int) step, atOnce);
            } else if (!story.kind.write()) {
                count(reads, (int) step, atOnce);
            }
        }
    }

    void add(Cohorts other) {
        add(reads, other.reads);
        other.byGroup.forEach((group, counts) -> add(of(byGroup, group), counts));
        other.byPopulation.forEach((population, counts) -> add(of(byPopulation, population), counts));
    }

    /** For each cohort, whether 99.9% of a window's requests got a good answer at their first attempt. */
    List<Goodput> nearlyAllGood(Faults faults) {
        return Stream.of(byGroup.values(), byPopulation.values(), List.of(reads))
                .flatMap(Collection::stream)
                .map(counts -> new Goodput(new Steps(counts.goodAtOnce), new Steps(counts.begun), NEARLY_ALL, faults))
                .toList();
    }

    private <K> Counts of(Map<K, Counts> cohorts, K key) {
        return cohorts.computeIfAbsent(key, _ -> new Counts(steps));
    }

    private static void count(Counts counts, int step, boolean goodAtOnce) {
        counts.begun[step]++;
        counts.goodAtOnce[step] += goodAtOnce ? 1 : 0;
    }

    private void add(Counts sum, Counts more) {
        for (int step = 0; step < steps; step++) {
            sum.begun[step] += more.begun[step];
            sum.goodAtOnce[step] += more.goodAtOnce[step];
        }
    }
}
