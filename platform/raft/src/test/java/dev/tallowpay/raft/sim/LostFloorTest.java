package dev.tallowpay.raft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both followers restart, and take as their floor an entry that the leader then loses in a crash. */
class LostFloorTest {
    private static final int SEEDS = 20;

    @Test
    void theyAskAgainAndTheGroupGoesOn() {
        assertThat(LongStream.range(0, SEEDS).mapToObj(LostFloorTest::failureOf))
                .containsOnly("");
    }

    @Test
    void ifTheyNeverAskAgainItStops(@TempDir Path scratch) throws Exception {
        Mutant bug = new Mutant("never asks again", "Rejoin", "!led && !caughtUp()", "!informed");
        Seeds.mustFind(bug, LostFloorTest.class, SEEDS, scratch);
    }

    /** For {@link Mutant} too, which calls it in another class loader. */
    static String failureOf(long seed) {
        Group group = Group.running(seed);
        Machine leader = group.machine(group.leaders().getFirst());
        List<Machine> followers = group.machines().stream()
                .filter(machine -> !machine.equals(leader))
                .toList();
        group.network().setDelayMillis(5);
        leader.setDiskFull(true);
        followers.forEach(Machine::crash);
        group.world().runFor(100);

        Set<Integer> told = new HashSet<>();
        group.eavesdrop(letter -> {
            if (letter.from() == leader.self() && letter.message().hasReport()) {
                told.add(letter.to());
            }
        });
        followers.forEach(Machine::start);
        for (int millis = 0; millis < 300 && told.size() < followers.size(); millis++) {
            group.world().runFor(1);
        }
        leader.crash();
        leader.setDiskFull(false);
        group.world().runFor(200);
        leader.start();

        group.world().runFor(3_000);
        return group.longestOutageMillis(1_000) < 500 ? "" : "no progress after the faults ended";
    }
}
