package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.MILLIS;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.node.HostAgent;
import dev.tallowpay.control.node.Launcher;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Tier;
import dev.tallowpay.raft.Raft;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A host: its disk, its real agent, the processes that this has launched, and the faults that act on all of them. */
final class Machine implements Launcher {
    static final int AGENT_PORT = 7000;

    final Sim sim;
    final String name;

    String address;
    Volume volume = new Volume();
    ByteString linkKey;
    /** Machines on different sides of a cut do not hear each other. */
    int side;

    long frozenUntil;
    /** How long a new process takes to wake. */
    long startNanos;

    boolean destroyed;
    /** It sends no envelopes, but its replicas still reach their groups. */
    boolean muted;

    boolean staysOnTheOldRelease;
    /** Only what its agent says: every machine has its own volume. */
    boolean sharesDirectory;

    private final Map<Integer, Program> nodes = new TreeMap<>();
    private @Nullable AgentProgram agent;

    Machine(Sim sim, String name, String address) {
        this.sim = sim;
        this.name = name;
        this.address = address;
        linkKey = sim.linkKey();
    }

    void boot() {
        if (agent == null && !destroyed) {
            agent = new AgentProgram(this);
            agent.start(250 * MILLIS);
        }
    }

    void crash() {
        List.copyOf(nodes.keySet()).forEach(this::stop);
        killAgent();
        frozenUntil = 0;
    }

    void killAgent() {
        if (agent != null) {
            agent.kill();
            agent = null;
        }
    }

    void destroy() {
        sim.world.trace("! %s is destroyed", name);
        crash();
        destroyed = true;
    }

    boolean isUp() {
        return agent != null;
    }

    HostAgent agent() {
        return Objects.requireNonNull(agent).agent;
    }

    ClusterState view() {
        return agent == null ? volume.cache("host").view() : agent.cache.view();
    }

    /** What {@code up} does. */
    void startAll() {
        boot();
        if (isUp()) {
            new Cluster(view()).nodes(Cluster::shouldRun).forEach(node -> agent().start(node.getId()));
        }
    }

    List<Program> programs() {
        nodes.values().removeIf(program -> !program.isAlive());
        return List.copyOf(nodes.values());
    }

    Optional<Program> program(int id) {
        return Optional.ofNullable(nodes.get(id)).filter(Program::isAlive);
    }

    @Override
    public Set<Integer> running() {
        nodes.values().removeIf(program -> !program.isAlive());
        return new TreeSet<>(nodes.keySet());
    }

    @Override
    public int newestFormat() {
        return staysOnTheOldRelease ? Sim.FORMAT : sim.newestFormat;
    }

    @Override
    public boolean sharesDirectory() {
        return sharesDirectory;
    }

    @Override
    public void start(Node node, ClusterState view) {
        ViewCache cache = volume.cache(node.getFolder());
        cache.install(view);
        if (!Views.sameCluster(cache.view().getIdentity(), view.getIdentity())
                || new Cluster(cache.view()).node(node.getId()).isEmpty()) {
            return;
        }
        Program program = node.getTier() == Tier.CONTROL
                ? new ControlProgram(this, node, cache)
                : new NodeProgram(this, node, cache);
        nodes.put(node.getId(), program);
        program.start(node.getTier() == Tier.CONTROL ? Raft.TICK.toNanos() : 250 * MILLIS);
    }

    @Override
    public void stop(int node) {
        program(node).ifPresent(Program::kill);
    }

    private static final class AgentProgram extends Program {
        final HostAgent agent;

        AgentProgram(Machine machine) {
            super(machine, AGENT_PORT, machine.volume.cache("host"));
            agent = new HostAgent(env, sim.contact, machine.name, cache, machine);
        }

        @Override
        void tick() {
            agent.tick();
        }

        @Override
        void receive(Envelope envelope) {
            agent.receive(envelope);
        }
    }
}
