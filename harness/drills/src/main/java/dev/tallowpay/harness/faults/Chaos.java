package dev.tallowpay.harness.faults;

import dev.tallowpay.harness.faults.FaultKind.Layer;
import dev.tallowpay.harness.faults.FaultPlan.Direction;
import dev.tallowpay.harness.faults.FaultPlan.Link;
import dev.tallowpay.harness.faults.FaultPlan.Severity;
import dev.tallowpay.harness.faults.Target.Pick;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A storm of overlapping faults, drawn from a seed. Each hits another tier, because two on one node
 * would hide each other; the store's comes first, while writes still reach its disks.
 *
 * @param faults how many, at most one for each tier
 */
public record Chaos(Duration at, Duration length, int faults, Set<FaultKind> kinds) {
    private static final List<Duration> DELAYS =
            List.of(Duration.ofMillis(20), Duration.ofMillis(200), Duration.ofMillis(1500));
    private static final List<Duration> STEPS =
            List.of(Duration.ofMinutes(-10), Duration.ofSeconds(5), Duration.ofMinutes(10));

    /** Faults start in the first half of the storm, and all are over by its end. */
    public List<FaultPlan> draw(String name, RandomGenerator random) {
        List<Tier> tiers = new ArrayList<>(List.of(Tier.values()));
        tiers.removeIf(tier -> kindsFor(tier).isEmpty());
        Collections.shuffle(tiers, random);
        List<FaultPlan> plans = new ArrayList<>();
        long millis = length.toMillis();
        for (Tier tier : tiers.subList(0, Math.min(faults, tiers.size()))) {
            FaultKind kind = oneOf(kindsFor(tier), random);
            long start = tier == Tier.STORE ? 0 : random.nextLong(millis / 10, millis / 2);
            long lasts = random.nextLong(millis / 5, millis - start);
            plans.add(new FaultPlan(
                    "%s-%s-%s".formatted(name, tier.label(), kind.label()),
                    kind,
                    target(tier, kind, random),
                    at.plusMillis(start),
                    Optional.of(Duration.ofMillis(lasts)),
                    new Severity(oneOf(DELAYS, random), oneOf(STEPS, random), Severity.DEFAULT.cpuShare(), Map.of()),
                    new Link(Link.EVERYONE.nodes(), true, oneOf(List.of(Direction.values()), random)),
                    false));
        }
        return plans;
    }

    private List<FaultKind> kindsFor(Tier tier) {
        return kinds.stream()
                .filter(kind -> tier == Tier.STORE || kind.layer() != Layer.DISK)
                .sorted()
                .toList();
    }

    private static Target target(Tier tier, FaultKind kind, RandomGenerator random) {
        Target whole = Target.of(tier, Set.of(), Target.Role.ANY, Pick.ALL);
        Target one = Target.of(tier, Set.of(), Target.Role.ANY, new Pick(OptionalInt.of(1), 1, false));
        Target half = Target.of(tier, Set.of(), Target.Role.ANY, new Pick(OptionalInt.empty(), 0.5, false));
        if (tier != Tier.STORE) {
            return oneOf(List.of(whole, half, one), random);
        }
        Target leaders = Target.of(tier, Set.of(), Target.Role.LEADER, Pick.ALL);
        Target zone = Target.of(tier, Set.of(random.nextInt(3)), Target.Role.ANY, Pick.ALL);
        return oneOf(kind.losesDisk() ? List.of(leaders, zone, one) : List.of(leaders, zone, one, half, whole), random);
    }

    private static <T> T oneOf(List<T> choices, RandomGenerator random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
