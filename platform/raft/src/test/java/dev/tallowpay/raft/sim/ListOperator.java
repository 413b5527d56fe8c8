package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells each machine, at its own time, which voters are wanted. It does not wait for one change to end before it asks for
 * the next, and a rival tells single machines something else. So successive leaders pull in different directions.
 */
final class ListOperator implements Operator {
    private static final int MOST_MACHINES = 8;

    private final Group group;
    private final World world;
    private final int smallest;

    private List<Integer> wanted;
    private int nextId;
    private @Nullable Machine declaredLost;
    private int newsUnderWay;
    private long moves;
    private long resizes;
    private long replacements;

    ListOperator(Group group) {
        this.group = group;
        world = group.world();
        wanted = group.layout().founders();
        smallest = Math.min(3, wanted.size());
        // Far from the founders' ids, and with no pattern modulo 3.
        nextId = 100;
        watch();
    }

    @Override
    public void move(Machine old) {
        if (wanted.contains(old.self()) && group.machines().size() < MOST_MACHINES) {
            moves++;
            swap(old);
        }
    }

    /** Adds two voters, or drops any two. */
    void resize() {
        List<Integer> next = new ArrayList<>(wanted);
        if (wanted.size() == 5 || (wanted.size() > smallest && world.chance(0.5))) {
            dropAny(next);
            dropAny(next);
        } else if (group.machines().size() + 2 <= MOST_MACHINES) {
            next.addAll(List.of(newcomer(), newcomer()));
        } else {
            return;
        }
        resizes++;
        wanted = List.copyOf(next);
        publish();
    }

    /** For a while one machine wants some other voters. */
    void mislead(Machine machine) {
        List<Integer> others = new ArrayList<>(directory());
        while (others.size() > smallest && world.chance(0.7)) {
            dropAny(others);
        }
        if (others.size() >= smallest) {
            machine.want(others);
            tell(machine, world.between(100, 5_000));
        }
    }

    @Override
    public void replace(Machine lost) {
        if (wanted.contains(lost.self()) && group.machines().size() < MOST_MACHINES) {
            declaredLost = lost;
            group.judge().declaredLost(lost.self());
            swap(lost);
            dismiss(lost);
        }
    }

    private void dropAny(List<Integer> replicas) {
        replicas.remove(/* index */ world.random().nextInt(replicas.size()));
    }

    private void swap(Machine old) {
        int successor = newcomer();
        wanted = wanted.stream().map(id -> id == old.self() ? successor : id).toList();
        publish();
    }

    private int newcomer() {
        nextId += 1 + world.random().nextInt(3);
        Machine machine = group.add(nextId);
        machine.backUp();
        world.after(world.between(1, 4_000), machine::start);
        return machine.self();
    }

    private void watch() {
        Machine lost = declaredLost;
        if (lost != null && group.machines().stream().noneMatch(Machine::diskMislaid)) {
            group.machines().stream()
                    .filter(_ -> world.chance(0.7))
                    .forEach(machine -> machine.deliver(server -> server.declareLost(Set.of(lost.self()))));
        }
        if (newsUnderWay == 0 && arrived()) {
            List.copyOf(group.machines()).stream()
                    .filter(machine -> !wanted.contains(machine.self()))
                    .forEach(this::dismiss);
            if (lost != null) {
                replacements++;
                declaredLost = null;
            }
        }
        world.after(world.between(10, 500), this::watch);
    }

    /** Whether every wanted replica knows that they are the voters. */
    private boolean arrived() {
        Membership members = group.judge().members();
        return Set.copyOf(members.members()).equals(Set.copyOf(wanted))
                && wanted.stream().map(group::machine).allMatch(machine -> machine.ready() && machine.isOf(members));
    }

    private void dismiss(Machine machine) {
        group.remove(machine);
        publish();
        world.after(world.chance(0.5) ? world.between(1_000, 20_000) : 0, machine::destroy);
    }

    private void publish() {
        group.machines().forEach(machine -> tell(machine, world.between(1, NEWS_MILLIS)));
    }

    private void tell(Machine machine, long nanos) {
        newsUnderWay++;
        world.after(nanos, () -> {
            newsUnderWay--;
            machine.know(directory());
            machine.want(wanted);
        });
    }

    private List<Integer> directory() {
        return group.machines().stream().map(Machine::self).toList();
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
        return declaredLost == null && group.machines().size() == wanted.size() && arrived();
    }

    @Override
    public long moves() {
        return moves + resizes;
    }

    @Override
    public long replacements() {
        return replacements;
    }
}
