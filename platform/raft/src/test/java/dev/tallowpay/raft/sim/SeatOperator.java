package dev.tallowpay.raft.sim;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Moves and replaces replicas as the commands do, knowing only what a replica's status tells. */
final class SeatOperator implements Operator {
    private final Group group;
    private final World world;
    private final Set<Integer> busySeats = new HashSet<>();

    private @Nullable Machine declaredLost;
    private long moves;
    private long replacements;

    SeatOperator(Group group) {
        this.group = group;
        world = group.world();
    }

    @Override
    public boolean replacing() {
        return declaredLost != null;
    }

    @Override
    public boolean replacingADeadOne() {
        return declaredLost != null && declaredLost.destroyed();
    }

    @Override
    public boolean idle() {
        return busySeats.isEmpty();
    }

    @Override
    public long moves() {
        return moves;
    }

    @Override
    public long replacements() {
        return replacements;
    }

    @Override
    public void move(Machine old) {
        if (busySeats.add(Seats.THREE.rank(old.self()))) {
            Machine successor = succeed(old);
            publish();
            untilSeated(successor, () -> {}, () -> {
                moves++;
                dismiss(old, world.chance(0.5));
                busySeats.remove(Seats.THREE.rank(old.self()));
            });
        }
    }

    /** As in the command, nobody is told while another disk is known to be lost. */
    @Override
    public void replace(Machine lost) {
        if (busySeats.add(Seats.THREE.rank(lost.self()))) {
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
                        busySeats.remove(Seats.THREE.rank(lost.self()));
                    }));
        }
    }

    private Machine succeed(Machine old) {
        Machine successor = group.add(old.self() + Seats.THREE.size());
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
