package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.SimulatedDrill.CALM_S;
import static java.util.Collections.nCopies;

import dev.tallowpay.gateway.admission.Mishap.Kind;
import dev.tallowpay.gateway.admission.SimulatedDrill.Manner;
import dev.tallowpay.gateway.admission.SimulatedDrill.Plan;
import dev.tallowpay.overload.admission.AdmissionSettings.CatchUp;
import dev.tallowpay.rpc.Flow;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Prints a line for each of many {@link SimulatedDrill}s, so that designs can be compared on the same seeds. The arguments
 * are {@code PACED} or {@code CAPACITY}, {@code single}, {@code storm}, {@code row}, {@code silence} or {@code hiccups}, the first seed, the last, and optionally a pattern for the plans.
 * The property {@code dating} names a {@link Dating}.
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

    private static final List<Flow> SHOP = Stream.of(
                    nCopies(24, Flow.PAYMENT),
                    nCopies(12, Flow.CART),
                    nCopies(8, Flow.QUOTE),
                    nCopies(5, Flow.ACCOUNT),
                    nCopies(1, Flow.CATALOG))
            .flatMap(List::stream)
            .toList();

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

    /** Light traffic in five flows, as in the outside audit. A fault comes while the slots of a stall are still being kept. */
    static Plan inARow(long seed) {
        var random = new SplittableRandom(seed);
        int gateways = new int[] {1, 2, 2, 4}[random.nextInt(4)];
        double stallEnds = CALM_S + random.nextDouble(1, 6);
        double next = stallEnds + random.nextDouble(0.5, 4);
        Kind kind = List.of(Kind.STALL, Kind.STALL, Kind.FREEZE, Kind.CRASH).get(random.nextInt(4));
        return new Plan(
                gateways,
                random.nextInt(400, 2500),
                List.of(Manner.BRIEF, Manner.BRIEF, Manner.BRIEF, Manner.RUDE),
                List.of(
                        new Mishap(Kind.STALL, gateways, CALM_S, stallEnds),
                        new Mishap(kind, gateways, next, next + random.nextDouble(1, 3))),
                SHOP);
    }

    /** The same traffic, and a fault of one gateway or of all. Every other time, a stall or a freeze leads up to it. */
    static Plan silence(long seed) {
        var random = new SplittableRandom(seed);
        int gateways = new int[] {2, 2, 4}[random.nextInt(3)];
        int hit = random.nextBoolean() ? 1 : gateways;
        double from = CALM_S + random.nextDouble(0.5, 3);
        List<Mishap> mishaps = new ArrayList<>();
        if (random.nextBoolean()) {
            boolean stall = random.nextBoolean();
            mishaps.add(new Mishap(stall ? Kind.STALL : Kind.FREEZE, stall ? gateways : hit, CALM_S, from));
        }
        Kind kind = List.of(Kind.CRASH, Kind.DROP, Kind.FREEZE).get(random.nextInt(3));
        mishaps.add(new Mishap(kind, hit, from, from + random.nextDouble(1, 3)));
        List<Manner> manners = List.of(Manner.BRIEF, Manner.BRIEF, Manner.BRIEF, Manner.RUDE);
        return new Plan(gateways, random.nextInt(800, 2000), manners, mishaps, SHOP);
    }

    /** The 4 s stall, and a pause of all tiers behind the gateways every other second. The longest is drawn from 20 to 120 ms. */
    static Plan hiccups(long seed) {
        var random = new SplittableRandom(seed);
        double longestS = 0.02 * (1 + seed % 6);
        List<Mishap> mishaps = new ArrayList<>(List.of(new Mishap(Kind.STALL, 4, CALM_S, CALM_S + 4)));
        for (int second = 3; second < CALM_S + 32; second += second == CALM_S - 2 ? 7 : 2) {
            double from = second + random.nextDouble();
            mishaps.add(new Mishap(Kind.STALL, 4, from, from + random.nextDouble(longestS)));
        }
        return new Plan(4, 4000, List.of(Manner.BRIEF), mishaps);
    }

    private static List<Plan> plans(String kind, long seed) {
        return switch (kind) {
            case "storm" -> List.of(storm(seed));
            case "hiccups" -> List.of(hiccups(seed));
            case "row" -> List.of(inARow(seed));
            case "silence" -> List.of(silence(seed));
            default -> singleFaults();
        };
    }

    public static void main(String[] args) {
        record Run(Plan plan, long seed) {}
        CatchUp catchUp = CatchUp.valueOf(args[0]);
        Dating dating = Dating.valueOf(System.getProperty("dating", "NOBODY"));
        LongStream.rangeClosed(Long.parseLong(args[2]), Long.parseLong(args[3]))
                .boxed()
                .flatMap(seed -> plans(args[1], seed).stream().map(plan -> new Run(plan, seed)))
                .filter(run -> args.length < 5 || run.plan.toString().matches(args[4]))
                .toList()
                .parallelStream()
                .map(run -> run.seed + "\t" + run.plan + "\t"
                        + new SimulatedDrill(run.plan, catchUp, run.seed)
                                .dated(dating)
                                .run())
                .forEachOrdered(System.out::println);
    }
}
