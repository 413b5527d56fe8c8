package dev.tallowpay.harness.faults;

import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Standbys;
import dev.tallowpay.cluster.start.Startup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Faults made of signals. Each method inflicts one, keeps it up for its lifetime and undoes it. */
final class ProcessFaults {
    /** A starved process is throttled as a container is under a CPU quota, in periods this long. */
    private static final Duration QUOTA_PERIOD = Duration.ofMillis(50);

    private static final Duration READY_LIMIT = Duration.ofSeconds(60);

    private final Fleet fleet;

    ProcessFaults(Fleet fleet) {
        this.fleet = fleet;
    }

    Evidence freeze(List<Slot> nodes, Lifetime lifetime) throws InterruptedException {
        List<ProcessHandle> processes = fleet.processes(nodes);
        fleet.freeze(processes);
        try {
            lifetime.pause(QUOTA_PERIOD);
            long stopped = processes.stream().filter(ProcessFaults::isStopped).count();
            lifetime.awaitEnd();
            return Evidence.ofAll(stopped, nodes.size(), "processes seen stopped");
        } finally {
            fleet.thaw(processes);
        }
    }

    Evidence starve(List<Slot> nodes, double cpuShare, Lifetime lifetime) throws InterruptedException {
        List<ProcessHandle> processes = fleet.processes(nodes);
        Set<ProcessHandle> unseen = new HashSet<>(processes);
        Duration running = Duration.ofNanos((long) (QUOTA_PERIOD.toNanos() * cpuShare));
        do {
            fleet.freeze(processes);
            try {
                lifetime.pause(QUOTA_PERIOD.minus(running));
                unseen.removeIf(ProcessFaults::isStopped);
            } finally {
                fleet.thaw(processes);
            }
        } while (lifetime.pause(running));
        return Evidence.ofAll(processes.size() - unseen.size(), nodes.size(), "processes seen throttled");
    }

    Evidence crash(List<Slot> nodes, Lifetime lifetime) throws IOException, InterruptedException {
        return crash(nodes, lifetime, () -> "");
    }

    /** What happens to the disks while their nodes are down; returns a remark for the report. */
    interface Damage {
        String apply() throws IOException;
    }

    Evidence crash(List<Slot> nodes, Lifetime lifetime, Damage damage) throws IOException, InterruptedException {
        List<ProcessHandle> processes = fleet.processes(nodes);
        // First all at once, so that no replica outlives the others by long enough to matter.
        Signal.KILL.send(processes);
        List<Daemon> victims = fleet.withTheirHostsControl(nodes);
        fleet.cluster().kill(victims);
        String remark = damage.apply();
        lifetime.awaitEnd();
        List<Long> standbys = new Standbys(fleet.cluster().folder())
                .list().stream().map(Standbys.Standby::pid).toList();
        new Startup(fleet.cluster()).start(victims);
        long warm = fleet.processes(nodes).stream()
                .filter(process -> standbys.contains(process.pid()))
                .count();
        remark += warm > 0 ? ", " + warm + " replaced by standbys" : "";
        return Evidence.ofAll(processes.size(), nodes.size(), "processes killed" + remark);
    }

    /** Spreads the restarts over the lifetime, but never stops a node before the last one is ready. */
    Evidence rollingRestart(List<Slot> nodes, Lifetime lifetime) throws InterruptedException {
        int restarted = 0;
        for (int i = 0; i < nodes.size(); i++) {
            if (i > 0) {
                if (!becomesReady(nodes.get(i - 1))) {
                    break;
                }
                lifetime.pause(lifetime.remaining().dividedBy(nodes.size() - i));
            }
            List<Slot> node = List.of(nodes.get(i));
            restarted += fleet.processes(node).size();
            fleet.cluster().stop(node);
            new Startup(fleet.cluster()).start(node);
        }
        return Evidence.ofAll(restarted, nodes.size(), "processes drained and restarted");
    }

    private boolean becomesReady(Slot node) throws InterruptedException {
        long limit = System.nanoTime() + READY_LIMIT.toNanos();
        while (fleet.cluster().status(List.of(node)).getFirst().state() != NodeStatus.State.READY) {
            if (System.nanoTime() - limit > 0) {
                return false;
            }
            Thread.sleep(50);
        }
        return true;
    }

    private static boolean isStopped(ProcessHandle process) {
        try {
            String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
            return stat.charAt(stat.lastIndexOf(')') + 2) == 'T';
        } catch (IOException gone) {
            return false;
        }
    }
}
