package dev.tallowpay.harness.faults;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Launch;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * This machine's nodes during a run. Closing it, or the JVM's exit, kills them all and lets no
 * more start.
 */
public final class Fleet implements AutoCloseable {
    private final Cluster cluster;
    private final Thread onExit = new Thread(this::killAll, "kill-nodes");
    private final Map<ProcessHandle, Integer> freezes = new HashMap<>();
    private final Map<Slot, Boolean> resized = new ConcurrentHashMap<>();
    private final Set<Slot> enrolled = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    public Fleet(Cluster cluster, Function<Slot, Launch> launches) {
        this.cluster = cluster.launching(slot -> {
            if (closed) {
                throw new IllegalStateException("the run is over");
            }
            return launches.apply(slot);
        });
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    public Cluster cluster() {
        return cluster;
    }

    /** Remembers the nodes that the cluster has now, which a change of shape may take away. */
    public void enrol() {
        enrolled.addAll(cluster.localSlots());
    }

    /** Every node that was ever enrolled. */
    public Set<Slot> enrolled() {
        return Set.copyOf(enrolled);
    }

    public Optional<ProcessHandle> process(Daemon daemon) {
        return cluster.pid(daemon).stream().boxed().findAny().flatMap(ProcessHandle::of);
    }

    public List<ProcessHandle> processes(Collection<Slot> slots) {
        return slots.stream().flatMap(slot -> process(slot).stream()).toList();
    }

    /** User plus system time of the node's present process. */
    public Duration cpuTime(Slot slot) {
        return process(slot)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElse(Duration.ZERO);
    }

    /** A host that loses all its nodes at once has crashed, so its member of the control group goes too. */
    List<Daemon> withTheirHostsControl(List<Slot> nodes) {
        Set<Host> crashed = nodes.stream().map(Slot::host).collect(Collectors.toCollection(HashSet::new));
        cluster.localSlots().stream()
                .filter(slot -> !nodes.contains(slot) && isWanted(slot))
                .forEach(slot -> crashed.remove(slot.host()));
        return Stream.<Daemon>concat(
                        nodes.stream(),
                        cluster.layout().members().stream().filter(member -> crashed.contains(member.host())))
                .toList();
    }

    /** Freezes nest: a process wakes when the last fault that holds it lets go. */
    void freeze(List<ProcessHandle> processes) {
        synchronized (freezes) {
            processes.forEach(process -> freezes.merge(process, 1, Integer::sum));
            Signal.STOP.send(processes);
        }
    }

    void thaw(List<ProcessHandle> processes) {
        synchronized (freezes) {
            processes.forEach(process -> freezes.computeIfPresent(process, (_, holds) -> holds > 1 ? holds - 1 : null));
            Signal.CONT.send(processes.stream()
                    .filter(process -> !freezes.containsKey(process))
                    .toList());
        }
    }

    /** Whether the node is meant to run: a spare only once it is added, any other until it is removed. */
    public boolean isWanted(Slot slot) {
        return resized.getOrDefault(slot, !slot.spare());
    }

    /** Launches the first nodes, and tells the others to drain without waiting for them. */
    public void resize(List<Slot> kept, List<Slot> removed) {
        kept.forEach(slot -> resized.put(slot, true));
        removed.forEach(slot -> resized.put(slot, false));
        new Startup(cluster).start(kept);
        Signal.TERM.send(processes(removed));
    }

    public boolean isFrozen(Slot slot) {
        synchronized (freezes) {
            return process(slot).filter(freezes::containsKey).isPresent();
        }
    }

    /** This machine's part of the target. With the same seed, all machines draw the same nodes. */
    List<Slot> select(Target target, long seed) {
        List<Slot> matching = new ArrayList<>(target.candidates(cluster.slots()));
        List<Slot> local = cluster.localSlots();
        if (target.role() != Target.Role.ANY) {
            matching.retainAll(local);
            matching.retainAll(cluster.status(matching).stream()
                    .filter(status -> status.leader() == (target.role() == Target.Role.LEADER))
                    .map(NodeStatus::slot)
                    .toList());
        }
        Collections.shuffle(matching, new Random(seed));
        if (target.pick().busiest()) {
            Map<Slot, Duration> used = new HashMap<>();
            matching.forEach(slot -> used.put(slot, cpuTime(slot)));
            matching.sort(Comparator.comparing((Slot slot) -> used.getOrDefault(slot, Duration.ZERO))
                    .reversed());
        }
        List<Slot> picked = matching.subList(0, target.pick().of(matching.size()));
        return local.stream().filter(picked::contains).toList();
    }

    @Override
    public void close() {
        killAll();
        try {
            Runtime.getRuntime().removeShutdownHook(onExit);
        } catch (IllegalStateException alreadyExiting) {
            // The hook is running, and does the same.
        }
    }

    /** SIGKILL also ends a frozen process. */
    private void killAll() {
        closed = true;
        cluster.killAll();
    }
}
