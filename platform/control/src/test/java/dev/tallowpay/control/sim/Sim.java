package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.MILLIS;
import static dev.tallowpay.control.sim.World.SECONDS;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.admin.Admin;
import dev.tallowpay.control.admin.NoAnswerException;
import dev.tallowpay.control.node.Contact;
import dev.tallowpay.control.plan.Charters;
import dev.tallowpay.control.plan.Progress;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Command;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.logging.Logger;

/** A cluster in virtual time: real control nodes, agents and commands, on modelled machines and store groups. */
final class Sim {
    static final int FORMAT = 3;

    private static final Logger LOG = Logger.getLogger("dev.tallowpay.control");

    static {
        LOG.setLevel(Level.OFF);
    }

    final World world;
    final Network network;
    final Judge judge;
    final StoreModel store;
    final List<Machine> machines = new ArrayList<>();

    /** The join address: a name that stands for the control group's current members. */
    private final List<Endpoint> join = new ArrayList<>();

    Contact contact = new Contact(join, Map.of());
    int newestFormat = FORMAT;
    /** Until when a fault may hide from a leader what is running. */
    long faultsUntil;

    BiConsumer<ControlProgram, Command> onStep = (_, _) -> {};

    /** Keeps a caller from a callee, though both reach the control group. */
    BiPredicate<Node, Node> firewall = (_, _) -> false;

    private final ByteString firstLinkKey;

    private int commands;

    Sim(long seed) {
        world = new World(seed);
        firstLinkKey = Keys.draw(world.random);
        network = new Network(world);
        judge = new Judge(this);
        store = new StoreModel(this, seed);
    }

    /** A cluster that has been founded and has settled. */
    static Sim of(long seed, Spec.Builder spec) {
        Sim sim = new Sim(seed);
        sim.boot(spec.build());
        sim.finish(sim.found(sim.machines.getFirst(), spec.build()));
        sim.settle();
        return sim;
    }

    Cluster cluster() {
        return new Cluster(judge.latest());
    }

    ByteString linkKey() {
        return judge.latest().getFounded()
                ? Keys.current(judge.latest().getLinkKeys()).getSecret()
                : firstLinkKey;
    }

    Machine machine(String name) {
        return machines.stream()
                .filter(machine -> machine.name.equals(name))
                .findFirst()
                .orElseThrow();
    }

    List<Machine> liveMachines() {
        return machines.stream()
                .filter(machine ->
                        machine.isUp() && cluster().host(machine.name).isPresent())
                .toList();
    }

    /** Sets up and starts the spec's hosts that are new. */
    void boot(Spec spec) {
        for (Host host : spec.getHostsList()) {
            if (machines.stream().noneMatch(machine -> machine.name.equals(host.getName()))) {
                machines.add(new Machine(this, host.getName(), host.getAddress()));
                machines.getLast().boot();
            }
        }
    }

    /** The latest of that name. */
    Node node(String name) {
        return cluster().nodes(node -> Cluster.name(node).equals(name)).getLast();
    }

    void kill(String node) {
        program(node(node)).orElseThrow().kill();
    }

    void restart(String node) {
        program(node(node)).ifPresent(Program::kill);
        machine(node(node).getHost()).agent().start(node(node).getId());
    }

    Optional<Program> program(Node node) {
        return machine(node.getHost()).program(node.getId());
    }

    Optional<ControlProgram> leader() {
        return machines.stream()
                .flatMap(machine -> machine.programs().stream())
                .filter(ControlProgram.class::isInstance)
                .map(ControlProgram.class::cast)
                .filter(control -> control.member().leads())
                .findFirst();
    }

    void proposed(ControlProgram leader, Command command) {
        if (command.hasNext()) {
            world.trace(
                    "%s proposes %s: %s", leader.machine.name, command.getNext().getVersion(), command.getReason());
            judge.proposed(command);
            onStep.accept(leader, command);
        }
    }

    void changed() {
        join.clear();
        join.addAll(Contact.BY_VIEW.members(judge.latest()));
    }

    /** Runs a command on a host. Any end but success, a refusal or a lack of answers is a bug. */
    <T> CompletableFuture<T> command(Machine machine, Function<Terminal, CompletableFuture<T>> body) {
        Terminal terminal = new Terminal(machine, 60_000 + commands++);
        return body.apply(terminal).whenComplete((_, failure) -> {
            terminal.kill();
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            world.trace("a command on %s ends: %s", machine.name, cause == null ? "done" : cause);
            if (cause != null && !(cause instanceof RefusedException || cause instanceof NoAnswerException)) {
                world.after(0, () -> {
                    throw new AssertionError("a command crashed", cause);
                });
            }
        });
    }

    <T> CompletableFuture<T> admin(Function<Admin, CompletableFuture<T>> body) {
        return command(world.any(liveMachines()), terminal -> body.apply(terminal.admin()));
    }

    CompletableFuture<ClusterState> found(Machine machine, Spec spec) {
        return command(
                machine,
                terminal -> terminal.bootstrap().found(Charters.found(spec, machine.linkKey, FORMAT, world.random)));
    }

    CompletableFuture<ClusterState> recover(String host) {
        return command(
                machine(host), terminal -> terminal.bootstrap().recover(terminal.cache.view(), ClusterState::getSpec));
    }

    CompletableFuture<ClusterState> apply(Spec.Builder spec) {
        Machine from = world.any(liveMachines());
        boot(spec.build());
        return command(from, terminal -> terminal.admin().apply(spec.build()));
    }

    /** Throws the command's failure. */
    <T> T finish(CompletableFuture<T> command) {
        await("a command to end", command::isDone);
        if (command.isCompletedExceptionally() && command.exceptionNow() instanceof RuntimeException failure) {
            throw failure;
        }
        return command.resultNow();
    }

    void await(String what, BooleanSupplier condition) {
        for (long end = world.now() + 600 * SECONDS; !condition.getAsBoolean(); world.runFor(250 * MILLIS)) {
            if (world.now() > end) {
                throw new AssertionError("waited in vain for %s: %s".formatted(what, describe()));
            }
        }
    }

    private String describe() {
        for (Node node : cluster().nodes(_ -> true)) {
            world.trace(
                    "%s on %s, replica %s: %s",
                    Cluster.name(node),
                    node.getHost(),
                    node.getSeat().getReplica(),
                    program(node).map(Object::toString).orElse("down"));
        }
        return "leader %s, whole %s, outstanding %s"
                .formatted(
                        leader().map(control -> control.machine.name).orElse("none"),
                        judge.isWhole(),
                        judge.latest().getFounded() ? Progress.outstanding(cluster()) : "founding");
    }

    void settle() {
        await("every change to end", judge::isSettled);
        judge.checkSettled();
    }
}
