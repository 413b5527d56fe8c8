package dev.tallowpay.raft.sim;

import static dev.tallowpay.raft.sim.FaultPattern.Fate.EMPTY_DISK;
import static dev.tallowpay.raft.sim.FaultPattern.Fate.OLD_DISK;
import static dev.tallowpay.raft.sim.FaultPattern.Fate.RUNS;
import static dev.tallowpay.raft.sim.FaultPattern.Fate.STOPS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.sim.FaultPattern.Outcome;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** What groups of three and of five survive, tried for every combination of stops, restarts and lost disks. */
class FaultPatternTest {
    @Test
    void three() {
        Map<FaultPattern, Outcome> outcomes = tryAll(3);

        assertThat(of(outcomes, hit -> hit.lostDisks() <= 1 || hit.count(OLD_DISK) == 0))
                .doesNotContain(Outcome.UNSAFE);
        assertThat(of(outcomes, hit -> hit.lostDisks() <= 1 && hit.count(STOPS) == 0))
                .containsOnly(Outcome.SERVES);
        assertThat(of(outcomes, hit -> hit.count(RUNS) == 2)).containsOnly(Outcome.SERVES);
        assertThat(of(outcomes, hit -> hit.count(OLD_DISK) == 2)).contains(Outcome.UNSAFE);
    }

    @Test
    void five() {
        Map<FaultPattern, Outcome> outcomes = tryAll(5);

        assertThat(of(outcomes, hit -> hit.count(RUNS) >= 3)).containsOnly(Outcome.SERVES);
        assertThat(of(outcomes, hit -> hit.lostDisks() <= 1 && hit.count(STOPS) == 1))
                .containsOnly(Outcome.SERVES);
        assertThat(of(outcomes, hit -> hit.lostDisks() <= 2 && hit.count(STOPS) == 0))
                .containsOnly(Outcome.SERVES);
        assertThat(of(outcomes, hit -> hit.lostDisks() <= 1 || hit.count(OLD_DISK) == 0))
                .doesNotContain(Outcome.UNSAFE);
        assertThat(of(outcomes, hit -> hit.count(OLD_DISK) == 2 && hit.count(EMPTY_DISK) == 0 && hit.count(STOPS) == 1))
                .contains(Outcome.UNSAFE);
    }

    private static Map<FaultPattern, Outcome> tryAll(int size) {
        return FaultPattern.all(size).parallelStream()
                .collect(Collectors.toMap(hit -> hit, hit -> hit.strike(Group.running(1, Layout.listed(size)))));
    }

    private static List<Outcome> of(Map<FaultPattern, Outcome> outcomes, Predicate<FaultPattern> these) {
        return outcomes.keySet().stream().filter(these).map(outcomes::get).toList();
    }
}
