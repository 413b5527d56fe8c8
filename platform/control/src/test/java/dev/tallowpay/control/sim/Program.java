package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.MILLIS;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.io.Environment;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** One run of one process, on a clock of its own. */
abstract class Program {
    interface Event {
        void happen() throws IOException;
    }

    final Sim sim;
    final Machine machine;
    final Environment env;
    final ViewCache cache;
    final long startedAt;

    private final long readyAt;
    private boolean alive;
    private ClusterState keyedView = ClusterState.getDefaultInstance();
    private ByteString keyedFile = ByteString.EMPTY;
    private List<ByteString> keys = List.of();

    Program(Machine machine, int port, ViewCache cache) {
        this.machine = machine;
        this.cache = cache;
        sim = machine.sim;
        startedAt = sim.world.now();
        readyAt = startedAt + machine.startNanos;
        long offset = sim.world.random.nextLong();
        env = new Environment(
                Endpoint.newBuilder().setAddress(machine.address).setPort(port).build(),
                () -> offset + sim.world.now(),
                sim.world.random.split(),
                (to, envelope) -> sim.network.send(this, to, envelope));
    }

    abstract void tick() throws IOException;

    abstract void receive(Envelope envelope) throws IOException;

    void endTurn() throws IOException {}

    void start(long tickNanos) {
        alive = sim.network.listen(this);
        tickAfter(sim.world.between(MILLIS, tickNanos), tickNanos);
    }

    private void tickAfter(long nanos, long tickNanos) {
        later(nanos, () -> {
            tick();
            tickAfter(tickNanos, tickNanos);
        });
    }

    void later(long nanos, Event event) {
        sim.world.after(nanos, () -> run(event));
    }

    /** Once the machine is awake, unless the process has died by then. */
    void run(Event event) {
        if (alive && !isAwake()) {
            later(wakesAt() - sim.world.now(), event);
        } else if (alive) {
            try {
                event.happen();
                if (alive) {
                    endTurn();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    void kill() {
        alive = false;
        sim.network.close(this);
    }

    boolean isAlive() {
        return alive;
    }

    boolean isAwake() {
        return alive && sim.world.now() >= wakesAt();
    }

    private long wakesAt() {
        return Math.max(readyAt, machine.frozenUntil);
    }

    boolean reaches(Program other) {
        return isAwake() && other.isAwake() && machine.side == other.machine.side;
    }

    /** Hashing the key for every envelope would take most of a run's time. */
    List<ByteString> linkKeys() {
        if (!cache.view().equals(keyedView) || !machine.linkKey.equals(keyedFile)) {
            keyedView = cache.view();
            keyedFile = machine.linkKey;
            keys = Keys.held(keyedView, keyedFile);
        }
        return keys;
    }
}
