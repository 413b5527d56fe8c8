package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.MILLIS;
import static dev.tallowpay.control.sim.World.SECONDS;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.plan.Topologies;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.StateMachine;
import dev.tallowpay.control.wire.KeyKind;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Faults and rival commands, at random. It loses one disk or machine at a time, and only from a whole cluster, which is
 * what a group of three is promised to bear. Everything else may overlap.
 */
final class Nemesis {
    private static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "f", "g", "h");

    private final Sim sim;
    private final World world;
    private final boolean declaredZones;
    private final Map<Machine, Volume> copies = new HashMap<>();
    private final Map<Integer, GroupData> oldData = new TreeMap<>();
    private final List<CompletableFuture<?>> commands = new ArrayList<>();
    private CompletableFuture<?> replacement = CompletableFuture.completedFuture("");
    private int replicas;
    private int addresses;

    Nemesis(Sim sim) {
        this.sim = sim;
        world = sim.world;
        declaredZones = world.chance(0.5);
        replicas = world.chance(0.25) ? 5 : 3;
    }

    /** Three or more hosts, in three zones if they are declared. */
    Spec.Builder anySpec() {
        List<String> hosts = new ArrayList<>(NAMES);
        hosts.removeIf(
                name -> sim.machines.stream().anyMatch(machine -> machine.name.equals(name) && machine.destroyed));
        for (int drop = world.random.nextInt(hosts.size() - 2); drop > 0; drop--) {
            hosts.remove(world.chance(0.7) ? hosts.size() - 1 : world.random.nextInt(hosts.size()));
        }
        String named = hosts.stream()
                .map(name -> declaredZones ? name + ":z" + NAMES.indexOf(name) % 3 : name)
                .collect(Collectors.joining(" "));
        replicas = world.chance(0.1) ? 5 : replicas;
        Spec.Builder spec =
                Topologies.spec(named, world.random.nextInt(1, 5), replicas).setRestart(world.chance(0.5));
        Topologies.size(spec, Tier.STORE).setSpare(world.random.nextInt(3));
        Topologies.size(spec, Tier.GATEWAY).setNodes(world.random.nextInt(1, 5)).setSpare(world.random.nextInt(2));
        world.trace(
                "a spec: %s, %s store nodes by %s",
                named, Topologies.size(spec, Tier.STORE).getNodes(), replicas);
        return spec;
    }

    void strike() {
        if (sim.liveMachines().isEmpty()) {
            return;
        }
        Machine machine = world.any(sim.liveMachines());
        Machine target =
                world.chance(0.4) ? sim.leader().map(leader -> leader.machine).orElse(machine) : machine;
        long time = world.between(SECONDS / 2, 40 * SECONDS);
        switch (world.random.nextInt(18)) {
            case 0, 1 -> crash(List.of(target), time);
            case 2 ->
                crash(sim.liveMachines().stream().filter(_ -> world.chance(0.6)).toList(), time);
            case 3 -> killNode(target, time);
            case 4 -> disturb(target, "pauses", time, () -> target.frozenUntil = world.now() + time, () -> {});
            case 5 -> disturb(target, "is cut off", time, () -> target.side = 1, () -> target.side = 0);
            case 6 -> disturb(target, "and all are split", time, this::split, this::mend);
            case 7 ->
                disturb(
                        target,
                        "and all lose packets",
                        time,
                        () -> sim.network.setLoss(0.15),
                        () -> sim.network.setLoss(0));
            case 8 ->
                disturb(
                        target,
                        "has a full disk",
                        time,
                        () -> target.volume.full = true,
                        () -> target.volume.full = false);
            case 9 -> loseDisk(target);
            case 10 -> loseMachine(target);
            case 11 -> readdress(target);
            case 12 -> rollBackAGroup(time);
            case 13, 14 -> commands.add(sim.apply(anySpec()));
            case 15 -> replace();
            default -> changeKey(world.chance(0.7) ? KeyKind.TOKEN : KeyKind.LINK);
        }
        if (world.chance(0.3)) {
            copies.put(machine, machine.volume.copy());
            sim.store.groups().stream()
                    .filter(GroupModel::serves)
                    .forEach(group -> oldData.put(group.data.id, group.data.copy()));
        }
    }

    private void disturb(Machine machine, String what, long time, Runnable begin, Runnable end) {
        world.trace("! %s %s for %s ms", machine.name, what, time / MILLIS);
        sim.faultsUntil = Math.max(sim.faultsUntil, world.now() + time);
        begin.run();
        world.after(time, end);
    }

    private void split() {
        sim.machines.forEach(machine -> machine.side = world.random.nextInt(2));
    }

    private void mend() {
        sim.machines.forEach(machine -> machine.side = 0);
    }

    private void crash(List<Machine> machines, long time) {
        machines.forEach(machine -> disturb(machine, "is down", time, machine::crash, machine::boot));
    }

    private void killNode(Machine machine, long time) {
        if (machine.programs().isEmpty() || world.chance(0.2)) {
            disturb(machine, "has no agent", time, machine::killAgent, machine::boot);
        } else {
            disturb(machine, "loses a process", time, world.any(machine.programs())::kill, machine::startAll);
        }
    }

    private boolean mayLoseDataOn(Machine machine) {
        Cluster cluster = sim.cluster();
        List<Integer> groups = cluster
                .nodes(node -> node.hasSeat() && node.getHost().equals(machine.name))
                .stream()
                .map(node -> node.getSeat().getGroup())
                .toList();
        return replacement.isDone()
                && sim.judge.isWhole()
                && !cluster.state().getApplying()
                && Set.copyOf(groups).size() == groups.size();
    }

    private void loseDisk(Machine machine) {
        if (mayLoseDataOn(machine)) {
            boolean old = copies.containsKey(machine) && world.chance(0.7);
            world.trace("! %s gets an %s disk", machine.name, old ? "old" : "empty");
            machine.crash();
            machine.volume = old ? copies.getOrDefault(machine, machine.volume).copy() : new Volume();
            machine.linkKey = sim.linkKey();
            machine.boot();
        }
    }

    private void loseMachine(Machine machine) {
        if (mayLoseDataOn(machine) && sim.machines.stream().noneMatch(other -> other.destroyed)) {
            machine.destroy();
        }
    }

    /** The control group must have a leader to hear of it, and cannot have one if most members have moved unknown to it. */
    private void readdress(Machine machine) {
        if (mayLoseDataOn(machine) && sim.cluster().nodes(Tier.CONTROL).size() > 3) {
            world.trace("! %s gets another address", machine.name);
            machine.crash();
            machine.address = machine.name + ++addresses + ".example";
            machine.boot();
        }
    }

    /** Only to before its mark, for that is what the control group promises to notice. */
    private void rollBackAGroup(long time) {
        GroupModel group = world.any(sim.store.groups());
        GroupData old = oldData.get(group.data.id);
        GroupData newest = group.data;
        if (old != null && group.mislaid == null && !old.holds(StateMachine.markOf(sim.judge.latest(), old.id))) {
            disturb(
                    sim.machines.getFirst(),
                    "and all have old data of group " + old.id,
                    time,
                    () -> {
                        group.mislaid = newest;
                        group.exchangeData(old.copy());
                        sim.liveMachines().forEach(Machine::startAll);
                    },
                    () -> {
                        group.mislaid = null;
                        group.exchangeData(newest);
                        sim.liveMachines().forEach(Machine::startAll);
                    });
        }
    }

    private void replace() {
        Node node = world.any(sim.cluster().nodes(Node::hasSeat));
        if (mayLoseDataOn(sim.machine(node.getHost()))) {
            String host = world.chance(0.3) ? world.any(sim.liveMachines()).name : "";
            world.trace("! replace %s, on '%s'", Cluster.name(node), host);
            replacement = sim.admin(admin -> admin.replace(List.of(Cluster.name(node)), host, false));
            commands.add(replacement);
        }
    }

    private void changeKey(KeyKind kind) {
        ByteString secret = Keys.draw(world.random);
        world.trace("! rotate and retire %s", kind);
        commands.add(sim.admin(admin -> admin.rotate(kind, secret))
                .handle((_, _) -> kind)
                .thenRun(() -> {
                    if (!sim.liveMachines().isEmpty()) {
                        commands.add(sim.admin(admin -> admin.retire(kind)));
                    }
                }));
    }

    /** What a person does afterwards: starts what is down, gives up a destroyed machine, and waits for every command. */
    void tidyUp() {
        world.runFor(Math.max(0, sim.faultsUntil - world.now()));
        world.trace("the faults are over");
        world.every(
                5 * SECONDS,
                () -> sim.machines.forEach(machine -> {
                    machine.linkKey = sim.linkKey();
                    machine.startAll();
                }));
        sim.machines.stream().filter(machine -> machine.destroyed).findAny().ifPresent(this::giveUp);
        sim.await("every command to end", () -> commands.stream().allMatch(CompletableFuture::isDone));
        sim.settle();
    }

    private void giveUp(Machine lost) {
        Spec.Builder spec = anySpec();
        sim.boot(spec.build());
        sim.await("the lost machine to be given up", () -> {
            for (Tier tier : List.of(Tier.CONTROL, Tier.STORE)) {
                sim.cluster()
                        .nodes(node -> node.getTier() == tier
                                && node.hasSeat()
                                && node.getHost().equals(lost.name))
                        .forEach(node ->
                                attempt(sim.admin(admin -> admin.replace(List.of(Cluster.name(node)), "", false))));
            }
            attempt(sim.apply(spec));
            return sim.cluster().host(lost.name).isEmpty();
        });
    }

    private void attempt(CompletableFuture<?> command) {
        for (int seconds = 0; seconds < 30 && !command.isDone(); seconds++) {
            world.runFor(SECONDS);
        }
    }
}
