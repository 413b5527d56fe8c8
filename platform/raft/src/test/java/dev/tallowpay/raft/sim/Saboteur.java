package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Membership;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.raft.wire.Members;
import java.util.function.Consumer;

/**
 * Aims at changes of membership, each of which takes one round trip. As one leaves the leader, it cuts a voter off, so
 * that the replicas disagree on who they are. Once the rest have gone on, one of them loses its disk or is declared lost,
 * and another is cut off in turn. Or it cuts everybody's power, so that each keeps another part of the change.
 * Or the leader is declared lost while the membership is joint.
 */
final class Saboteur {
    private final Group group;
    private final World world;
    private final Consumer<Machine> replace;
    private final Consumer<Machine> lose;

    private double zeal;
    private long lastChange;
    private boolean busy;

    /** {@code replace} and {@code lose} do nothing if the group could not bear it. */
    Saboteur(Group group, Consumer<Machine> replace, Consumer<Machine> lose) {
        this.group = group;
        this.replace = replace;
        this.lose = lose;
        world = group.world();
        zeal = world.random().nextDouble(0.7);
    }

    void relent() {
        zeal = 0;
    }

    void overhear(Group.Letter letter) {
        for (Entry entry : letter.message().getAppend().getEntriesList()) {
            if (Membership.isChange(entry.getPayload())) {
                Members change = Fence.open(entry.getPayload()).getMembers();
                if (change.getIndex() > lastChange) {
                    lastChange = change.getIndex();
                    crowd(group.machine(letter.from()));
                    if (!busy && world.chance(zeal)) {
                        strike(change.getVoters(world.random().nextInt(change.getVotersCount())));
                    } else if (world.chance(zeal / 2)) {
                        world.after(world.between(0.3, 1), this::cutThePower);
                    } else if (change.hasPending() && world.chance(zeal / 2)) {
                        world.after(world.between(0.1, 1), () -> replaceIfListed(group.machine(letter.from())));
                    }
                }
            }
        }
    }

    /** The clients alone seldom have a write in flight just then. */
    private void crowd(Machine leader) {
        for (int i = 0; i < 8; i++) {
            world.after(
                    world.between(0.1, 10),
                    () -> leader.deliver(server -> server.application().write(1_000 * World.MILLIS, () -> {})));
        }
    }

    private void replaceIfListed(Machine leader) {
        if (zeal > 0 && group.machines().contains(leader)) {
            replace.accept(leader);
        }
    }

    private void cutThePower() {
        group.machines().forEach(machine -> machine.goDown(world.between(1, 200)));
    }

    private void strike(int voter) {
        busy = true;
        group.network().isolate(voter);
        world.after(world.between(100, 2_000), () -> {
            group.network().heal();
            if (zeal > 0 && group.machines().size() > 1) {
                lose.accept(otherThan(voter));
                group.network().isolate(otherThan(voter).self());
            }
            world.after(world.between(300, 3_000), () -> {
                group.network().heal();
                busy = false;
            });
        });
    }

    private Machine otherThan(int holder) {
        var others = group.machines().stream()
                .filter(machine -> machine.self() != holder)
                .toList();
        return others.get(world.random().nextInt(others.size()));
    }
}
