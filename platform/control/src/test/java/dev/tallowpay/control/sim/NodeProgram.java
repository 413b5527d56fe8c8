package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.MILLIS;
import static dev.tallowpay.control.sim.World.SECONDS;

import dev.tallowpay.control.node.NodeAgent;
import dev.tallowpay.control.node.NodeProcess;
import dev.tallowpay.control.node.Replica;
import dev.tallowpay.control.node.StoreReplica;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Routes;
import dev.tallowpay.control.state.SlotTable;
import dev.tallowpay.control.state.Timing;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Move;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.ReplicaReport;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node of the four tiers: its real agent and cache, around a model of the rest. */
final class NodeProgram extends Program implements NodeProcess, StoreReplica {
    private final NodeAgent agent;
    private final long readyAt;
    private final int newestFormat;

    Node self;
    final Set<Integer> declaredLost = new HashSet<>();
    /** Whether it has heard from enough of its group since it started. */
    boolean rejoined;
    /** Whether it has started since its group's history was last known to be whole. */
    boolean restarted = true;

    long copiedNanos;
    private List<Node> toTry = List.of();

    private @Nullable GroupModel group;

    NodeProgram(Machine machine, Node self, ViewCache cache) {
        super(machine, self.getLinkPort(), cache);
        this.self = self;
        agent = new NodeAgent(env, sim.contact, self.getId(), cache, this);
        readyAt = sim.world.now() + sim.world.between(200 * MILLIS, 3 * SECONDS);
        newestFormat = sim.newestFormat;
    }

    int replicaId() {
        return self.getSeat().getReplica();
    }

    boolean hasData() {
        return machine.volume.replicas.contains(self.getId());
    }

    @Override
    public String toString() {
        return "view %s, rejoined %s, voters %s"
                .formatted(
                        cache.savedVersion(),
                        rejoined,
                        group == null ? "none" : group.voters + (group.serves() ? ", serving" : ""));
    }

    @Override
    void tick() {
        agent.tick();
    }

    @Override
    void receive(Envelope envelope) {
        agent.receive(envelope);
    }

    @Override
    public boolean ready() {
        return sim.world.now() >= readyAt && (rejoined || !self.hasSeat());
    }

    @Override
    public List<Integer> unreached() {
        return toTry.stream()
                .filter(callee -> sim.firewall.test(self, callee))
                .map(Node::getId)
                .toList();
    }

    @Override
    public int newestFormat() {
        return newestFormat;
    }

    @Override
    public void follow(ClusterState view, Node now) {
        self = now;
        toTry = Routes.toTry(new Cluster(view), now);
        if (group == null && now.hasSeat()) {
            group = sim.store.group(now.getSeat().getGroup());
            group.join(this);
        }
    }

    @Override
    public void leave(String reason) {
        if (self.hasSeat()) {
            kill();
        } else {
            later(Timing.NOTICE_NANOS, this::kill);
        }
    }

    @Override
    public Optional<Replica> replica() {
        return group == null ? Optional.empty() : Optional.of(this);
    }

    @Override
    public ReplicaReport report() {
        return Objects.requireNonNull(group).report(this);
    }

    @Override
    public void declareLost(Set<Integer> replicas) {
        declaredLost.clear();
        declaredLost.addAll(replicas);
    }

    /** An order takes a while to be logged, and may be dropped. */
    private void log(Consumer<GroupData> command) {
        GroupModel own = Objects.requireNonNull(group);
        later(sim.world.between(MILLIS, SECONDS), () -> {
            if (own.isServedBy(this) && sim.world.chance(0.8)) {
                command.accept(own.data);
                own.data.index++;
            }
        });
    }

    @Override
    public void raiseTokenFloor(int version) {
        log(data -> data.tokenFloor = Math.max(data.tokenFloor, version));
    }

    @Override
    public void raiseFormat(int format) {
        log(data -> data.format = Math.max(data.format, format));
    }

    @Override
    public void give(Move move) {
        log(data -> data.give(move));
    }

    @Override
    public void detach(int other, SlotTable slots) {
        log(data -> data.detach(other, slots));
    }

    @Override
    public void forget(int other, SlotTable slots) {
        log(data -> data.forget(other, slots));
    }

    @Override
    public void close() {
        log(GroupData::close);
    }

    @Override
    public void confirm(Confirmation confirmation) {
        Objects.requireNonNull(group).confirm(this, confirmation);
    }
}
