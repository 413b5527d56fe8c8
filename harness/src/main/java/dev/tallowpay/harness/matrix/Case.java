package dev.tallowpay.harness.matrix;

import dev.tallowpay.harness.faults.FaultKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One drill of the fault matrix.
 *
 * @param scenario the text of its scenario file; null for the shipped {@code chaos}
 */
public record Case(String name, @Nullable String scenario, long seed) {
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
            return kind.layer() != FaultKind.Layer.DISK || this == LEADERS || (this == STORE && !kind.losesDisk());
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
            cases.add(new Case("chaos-" + seed, null, seed));
        }
        return cases;
    }

    private static Case of(FaultKind kind, Victims victims, int seconds) {
        String target = victims == Victims.LEADERS ? "role: leader" : "tier: " + victims.label();
        String peer = victims == Victims.GATEWAY && kind.layer() == FaultKind.Layer.NETWORK ? ", peer: clients" : "";
        String scenario = """
                streams:
                  checkouts: {mix: checkout, rate: 85%%}
                faults:
                  - {kind: %s, target: {%s}, at: 5s, for: %ds%s}
                thresholds:
                  - {metric: recovery_s, max: %d}
                """.formatted(kind.label(), target, seconds, peer, recoveryGoalS(kind, victims));
        return new Case("%s-%s-%ds".formatted(kind.label(), victims.label(), seconds), scenario, 1);
    }

    /** The goals are tighter than the promise's 15 s. */
    private static int recoveryGoalS(FaultKind kind, Victims victims) {
        return switch (kind) {
            case FREEZE -> 1;
            case CPU_STARVATION, CLOCK_STEP, SLOW_SYNC, STALLED_SYNC, DROP, RESET, DELAY, HOLD -> 2;
            case CRASH, ROLLING_RESTART, FULL_DISK, POWER_LOSS, EMPTY_DISK, OLD_DISK ->
                victims == Victims.LEADERS ? 2 : 5;
        };
    }
}
