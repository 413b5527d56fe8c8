package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Holders;
import dev.tallowpay.raft.RaftConfig;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Moves and replaces replicas as the commands do, knowing only what a replica's status tells. */
final class Operator {
    /** By then every machine has heard of a change to the directory. */
    private static final long NEWS_MILLIS = 1_000;

    private final Group group;
    private final World world;
    private final Set<Integer> busySeats = new HashSet<>();

    private @Nullable Machine declaredLost;
    private long moves;
    private long replacements;

    Operator(Group group) {
        this.group = group;
        world = group.world();
    }

    /** A replica that has been declared lost counts as the one lost disk until its successor is seated. */
    boolean replacing() {
        return declaredLost != null;
    }

    /** Whether a replica is being replaced that can no longer answer anybody. */
    boolean replacingADeadOne() {
        return declaredLost != null && declaredLost.destroyed();
    }

    boolean idle() {
        return busySeats.isEmpty();
    }

    long moves() {
        return moves;
    }

    long replacements() {
        return replacements;
    }

    void move(Machine old) {
        if (busySeats.add(Holders.seat(old.self()))) {
            Machine successor = succeed(old);
            publish();
            untilSeated(successor, () -> {}, () -> {
                moves++;
                dismiss(old, world.chance(0.5));
                busySeats.remove(Holders.seat(old.self()));
            });
        }
    }

    /** The operator may be wrong: the replica may be running, and go on doing so. As in the command, nobody is told while
     * another disk is known to be lost. */
    void replace(Machine lost) {
        if (busySeats.add(Holders.seat(lost.self()))) {
            declaredLost = lost;
            group.judge().declaredLost(lost.self());
            Machine successor = succeed(lost);
            dismiss(lost, world.chance(0.5));
            Runnable tell = () -> group.machines().stream()
                    .filter(_ -> world.chance(0.7) && group.machines().stream().noneMatch(Machine::diskMislaid))
                    .forEach(machine -> machine.deliver(server -> server.replaceBy(successor.self())));
            untilSeated(
                    successor,
                    tell,
                    () -> world.after(NEWS_MILLIS * World.MILLIS, () -> {
                        replacements++;
                        declaredLost = null;
                        busySeats.remove(Holders.seat(lost.self()));
                    }));
        }
    }

    private Machine succeed(Machine old) {
        Machine successor = group.add(old.self() + RaftConfig.REPLICAS);
        successor.backUp();
        world.after(world.between(1, 8_000), successor::start);
        return successor;
    }

    private void dismiss(Machine machine, boolean runsOn) {
        group.remove(machine);
        publish();
        world.after(runsOn ? world.between(1_000, 20_000) : 0, machine::destroy);
    }

    private void publish() {
        for (Machine machine : group.machines()) {
            world.after(world.between(1, NEWS_MILLIS), () -> machine.know(directory()));
        }
    }

    private List<Integer> directory() {
        return group.machines().stream().map(Machine::self).toList();
    }

    private void untilSeated(Machine successor, Runnable meanwhile, Runnable then) {
        world.after(world.between(10, 500), () -> {
            if (successor.ready()) {
                then.run();
            } else {
                meanwhile.run();
                untilSeated(successor, meanwhile, then);
            }
        });
    }
}
