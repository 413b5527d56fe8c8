package dev.tallowpay.cluster;

import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.process.Standbys;
import dev.tallowpay.cluster.process.StopMarks;
import dev.tallowpay.rpc.Tier;
import java.util.Collection;

/** Stops this machine's processes. Those that are named stay down until they are started by name, or by {@code up}. */
public final class Stopping {
    private final Cluster cluster;
    private final Processes processes;

    public Stopping(Cluster cluster) {
        this.cluster = cluster;
        processes = new Processes(cluster.folder());
    }

    /** Callers first, and the control group last. */
    public void drain(Collection<? extends Daemon> daemons) {
        drain(daemons, () -> {});
    }

    private void drain(Collection<? extends Daemon> daemons, Runnable beforeTheStore) {
        hold(daemons);
        for (Tier tier : Tier.values()) {
            if (tier == Tier.STORE) {
                beforeTheStore.run();
            }
            processes.terminate(daemons.stream()
                    .filter(daemon -> daemon.kind().equals(tier.label()))
                    .toList());
        }
        processes.terminate(daemons);
    }

    public void kill(Collection<? extends Daemon> daemons) {
        hold(daemons);
        processes.kill(daemons);
    }

    /** Runs {@code beforeTheStore} once its callers have stopped. */
    public void drainAll(Runnable beforeTheStore) {
        processes.terminate(cluster.localAgent().stream().toList());
        Standbys standbys = new Standbys(cluster.folder());
        if (!standbys.isEmpty()) {
            cluster.folder().whileLocked(standbys::dismissAll);
        }
        cluster.reload();
        drain(cluster.localSlots(), beforeTheStore);
        processes.terminateAll();
    }

    /** The lock waits out a launch that is under way. */
    public void killAll() {
        cluster.folder().whileLocked(processes::killAll);
    }

    private void hold(Collection<? extends Daemon> daemons) {
        daemons.stream().filter(cluster::isLocal).forEach(new StopMarks(cluster.folder())::add);
    }
}
