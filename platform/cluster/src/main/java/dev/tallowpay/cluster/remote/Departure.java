package dev.tallowpay.cluster.remote;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.rpc.ConsoleClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The guard on taking replicas out of service. Each of its questions returns the store groups that serve, and would halt. */
public final class Departure {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    /** For a replica that is just catching up, and for another command that has yet to give way. */
    private static final Duration TRYING = Duration.ofSeconds(4);

    private static final Duration LONGEST_REST = Duration.ofMillis(500);

    private final Consoles consoles;
    private final List<Slot> leaving;
    private final TrialWrites trials;
    private final String id = UUID.randomUUID().toString();

    public Departure(Cluster cluster, List<Slot> leaving) {
        consoles = new Consoles(cluster);
        this.leaving = leaving;
        Set<Integer> groups = leaving.stream().map(Slot::group).collect(Collectors.toSet());
        trials = new TrialWrites(
                cluster,
                cluster.layout().allSlots().stream()
                        .filter(slot -> groups.contains(slot.group()))
                        .toList());
    }

    /** Those of these processes that are replicas, and run on this machine. */
    public static List<Slot> runningReplicas(Cluster cluster, Collection<? extends Daemon> daemons) {
        return cluster.localSlots().stream()
                .filter(slot -> slot.isReplica() && daemons.contains(slot))
                .filter(slot -> cluster.pid(slot).isPresent())
                .toList();
    }

    /** If it returns none, stop the replicas now: other commands already count them as gone. */
    public List<Integer> claim() {
        return untilNone(() -> {
            tell("leave");
            List<Integer> halted = trials.run().groupsHaltedBy(leaving);
            if (!halted.isEmpty()) {
                tell("stay");
            }
            return halted;
        });
    }

    /** For replicas that run on for now. */
    public List<Integer> check() {
        return untilNone(() -> trials.run().groupsHaltedBy(leaving));
    }

    /** For replicas that are stopped whatever it returns. It neither writes nor waits. */
    public List<Integer> announce() {
        tell("leave");
        return trials.look().groupsHaltedBy(leaving);
    }

    /** The rests differ, so that one of two commands which keep each other out gets its turn. */
    private static List<Integer> untilNone(Supplier<List<Integer>> attempt) {
        long deadline = System.nanoTime() + TRYING.toNanos();
        List<Integer> halted = attempt.get();
        while (!halted.isEmpty() && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(LONGEST_REST.toNanos()));
            halted = attempt.get();
        }
        return halted;
    }

    private void tell(String word) {
        Consoles.each(leaving, replica -> {
            try (ConsoleClient console = consoles.connect(replica, PATIENCE)) {
                console.ask(word, id);
            } catch (IOException unheard) {
                // Nobody counts on a replica that does not answer.
            }
            return replica;
        });
    }
}
