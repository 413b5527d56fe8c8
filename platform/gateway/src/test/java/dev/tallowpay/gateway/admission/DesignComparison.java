package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.SimulatedDrill.CALM_S;

import dev.tallowpay.gateway.admission.EdgeBench.Design;
import dev.tallowpay.gateway.admission.Mishap.Kind;
import dev.tallowpay.gateway.admission.SimulatedDrill.Manner;
import dev.tallowpay.gateway.admission.SimulatedDrill.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Prints a line for each of many {@link SimulatedDrill}s, so that designs can be compared on the same seeds. The arguments
 * are a design, {@code single} or {@code storm}, the first seed, the last, and optionally a pattern for the plans.
 */
final class DesignComparison {
    static final List<List<Manner>> CROWDS = List.of(
            List.of(Manner.BRIEF),
            List.of(Manner.WAITING),
            List.of(
                    Manner.BRIEF,
                    Manner.BRIEF,
                    Manner.WAITING,
                    Manner.WAITING,
                    Manner.STOCK,
                    Manner.RUDE,
                    Manner.BLIND),
            List.of(Manner.STOCK));

    private DesignComparison() {}

    /** Each fault alone, for each crowd, with much and with little traffic at each gateway. */
    static List<Plan> singleFaults() {
        List<Plan> plans = new ArrayList<>();
        for (int[] fleet : new int[][] {{4, 4000}, {40, 2000}}) {
            int all = fleet[0];
            List<Mishap> mishaps = new ArrayList<>();
            for (Kind kind : Kind.values()) {
                mishaps.add(new Mishap(kind, kind == Kind.STOP ? all / 4 : all, CALM_S, CALM_S + 4));
            }
            mishaps.add(new Mishap(Kind.STALL, all, CALM_S, CALM_S + 10));
            mishaps.add(new Mishap(Kind.FREEZE, all, CALM_S, CALM_S + 10));
            mishaps.add(new Mishap(Kind.FREEZE, all / 4, CALM_S, CALM_S + 10));
            mishaps.forEach(each -> CROWDS.forEach(crowd -> plans.add(new Plan(all, fleet[1], crowd, List.of(each)))));
        }
        return plans;
    }

    /** Two faults that overlap or follow each other, in a fleet and a crowd that the seed draws. */
    static Plan storm(long seed) {
        var random = new SplittableRandom(seed);
        int gateways = new int[] {1, 2, 4, 8, 12, 40}[random.nextInt(6)];
        return new Plan(
                gateways,
                random.nextInt(2000, 5000),
                CROWDS.get(random.nextInt(CROWDS.size())),
                Mishap.storm(gateways, CALM_S, random));
    }

    public static void main(String[] args) {
        record Run(Plan plan, long seed) {}
        Design design = Design.valueOf(args[0]);
        LongStream.rangeClosed(Long.parseLong(args[2]), Long.parseLong(args[3]))
                .boxed()
                .flatMap(seed -> (args[1].equals("storm") ? List.of(storm(seed)) : singleFaults())
                        .stream().map(plan -> new Run(plan, seed)))
                .filter(run -> args.length < 5 || run.plan.toString().matches(args[4]))
                .toList()
                .parallelStream()
                .map(run -> run.seed + "\t" + run.plan + "\t" + new SimulatedDrill(run.plan, design, run.seed).run())
                .forEachOrdered(System.out::println);
    }
}
