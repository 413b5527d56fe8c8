package dev.tallowpay.harness.matrix;

import dev.tallowpay.harness.faults.FaultKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * One cell of the fault matrix.
 *
 * @param storm whether it belongs under {@code chaos} in a scenario, in place of {@code faults}
 * @param keys its entry there, but for id and times
 * @param recoveryGoalS tighter than the promise's 15 s, except for a storm
 */
public record Case(String name, boolean storm, String keys, int lengthS, int recoveryGoalS) {
    private static final List<Integer> LENGTHS_S = List.of(4, 10);
    private static final int CHAOS_SEEDS = 20;

    /** A whole tier, or in the store one replica of each group: the one whose loss hurts most. */
    private enum Victims {
        GATEWAY,
        PRICING,
        LEDGER,
        STORE,
        LEADERS;

        String label() {
            return name().toLowerCase(Locale.ROOT);
        }

        boolean suit(FaultKind kind) {
            return switch (kind) {
                case FREEZE, CRASH, DROP, HOLD -> true;
                case CPU_STARVATION, ROLLING_RESTART, CLOCK_STEP, RESET, DELAY -> this != LEADERS;
                case SLOW_SYNC, STALLED_SYNC, FULL_DISK, POWER_LOSS -> this == STORE;
                case EMPTY_DISK, OLD_DISK -> this == LEADERS;
                case APPLY, REPLACE, DRAIN -> false;
            };
        }
    }

    /** Every kind of fault on every tier where it applies, for 4 s and for 10 s, and then the chaos seeds. */
    public static List<Case> all() {
        List<Case> cases = new ArrayList<>();
        for (FaultKind kind : FaultKind.values()) {
            for (Victims victims : Victims.values()) {
                if (victims.suit(kind)) {
                    LENGTHS_S.forEach(seconds -> cases.add(of(kind, victims, seconds)));
                }
            }
        }
        for (int seed = 1; seed <= CHAOS_SEEDS; seed++) {
            cases.add(new Case("chaos-" + seed, true, "seed: " + seed, 10, 15));
        }
        return cases;
    }

    /** A storm's faults carry its id, and then their tier and kind. */
    boolean owns(String faultId) {
        return faultId.equals(name) || faultId.startsWith(name + "-");
    }

    private static Case of(FaultKind kind, Victims victims, int seconds) {
        String target = victims == Victims.LEADERS ? "role: leader" : "tier: " + victims.label();
        String peer = victims == Victims.GATEWAY && kind.layer() == FaultKind.Layer.NETWORK ? ", peer: clients" : "";
        return new Case(
                "%s-%s-%ss".formatted(kind.label(), victims.label(), seconds),
                false,
                "kind: %s, target: {%s}%s".formatted(kind.label(), target, peer),
                seconds,
                recoveryGoalS(kind, victims));
    }

    private static int recoveryGoalS(FaultKind kind, Victims victims) {
        return switch (kind) {
            case FREEZE, APPLY, REPLACE, DRAIN -> 1;
            case CPU_STARVATION, CLOCK_STEP, SLOW_SYNC, STALLED_SYNC, DROP, RESET, DELAY, HOLD -> 2;
            case CRASH, ROLLING_RESTART, FULL_DISK, POWER_LOSS, EMPTY_DISK, OLD_DISK ->
                victims == Victims.LEADERS ? 2 : 5;
        };
    }
}
