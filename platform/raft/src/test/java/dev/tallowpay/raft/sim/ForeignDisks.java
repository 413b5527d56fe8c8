package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.RaftConfig;
import java.util.List;
import java.util.Optional;

/** Disks that a group must not take for its own: those of another group, and those of a copy of itself that ran on. */
final class ForeignDisks {
    private final Group group;
    private final World world;
    private List<Image> copy = List.of();

    ForeignDisks(Group group) {
        this.group = group;
        world = group.world();
    }

    /** Empty while the victim's peers hold nothing by which any disk could be told from their own. */
    Optional<Image> drawFor(Machine victim) {
        List<Image> peers = group.machines().stream()
                .filter(machine -> !machine.equals(victim))
                .map(Machine::image)
                .toList();
        if (peers.stream().anyMatch(peer -> peer.lineage().getOpeningsCount() == 0)) {
            return Optional.empty();
        }
        if (copy.isEmpty()
                && group.machines().stream()
                        .allMatch(machine -> machine.diskSound()
                                && machine.self() < group.layout().size())) {
            copy = group.machines().stream().map(Machine::image).toList();
        }
        // A copy is a fork only once the original has gone on too. Before that it is simply the later state.
        long copiedThrough = copy.stream()
                .mapToLong(image -> Math.max(
                        image.log().last().index(), image.state().position().index()))
                .max()
                .orElse(Long.MAX_VALUE);
        boolean forked = peers.stream().allMatch(peer -> peer.state().position().index() > copiedThrough);
        return Optional.of(runElsewhere(forked && world.chance(0.7) ? copy : List.of()));
    }

    /** Runs a group for a short or a long time, from these disks or from new ones, and returns its leader's. */
    private Image runElsewhere(List<Image> disks) {
        Group other = new Group(world.random().nextLong(), 0, group.layout().withPatience(RaftConfig.PATIENCE));
        other.judge().lookAway();
        for (int self = 0; self < disks.size(); self++) {
            other.machine(self).replaceDisk(disks.get(self));
            other.machine(self).start();
        }
        other.world().runFor(2_000 + world.between(10, 20_000) / World.MILLIS);
        Machine leader = other.machine(other.leaders().getFirst());
        leader.deliver(server ->
                leader.saveState(server.application().state(), server.raft().lineage()));
        return leader.image();
    }
}
