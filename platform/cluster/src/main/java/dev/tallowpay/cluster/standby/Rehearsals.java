package dev.tallowpay.cluster.standby;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Manifest;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Privacy;
import dev.tallowpay.cluster.launch.JvmCommand;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Launch;
import dev.tallowpay.cluster.process.MainClasses;
import dev.tallowpay.cluster.process.Standbys;
import dev.tallowpay.cluster.process.Standbys.Standby;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Launches the standbys that a machine lacks, with a process that rehearses them. */
public final class Rehearsals {
    private static final Duration POLL = Duration.ofMillis(100);

    /** The throwaway cluster's files must not take the last room of the real store. */
    private static final long LEAST_FREE_DISK_BYTES = 2L << 30;

    private final Cluster cluster;
    private final Folder folder;
    private final Standbys standbys;

    public Rehearsals(Cluster cluster) {
        this.cluster = cluster;
        folder = cluster.folder();
        standbys = new Standbys(folder);
    }

    /** Rehearses at full speed, and returns when that is over. So it is for a cluster that has no traffic yet. */
    public void now(Consumer<String> notes) {
        if (!new Demand(cluster).wantsStandbys()) {
            return;
        }
        // The agent may have begun one of its own.
        do {
            awaitEnd();
        } while (!folder.locked(() -> beginUnlessUnderWay(notes)));
        awaitEnd();
        if (!folder.locked(this::review).isEmpty()) {
            notes.accept("The rehearsal failed, or found under 2 GiB of free disk, so nodes start cold. See "
                    + standbys.log());
        }
        Manifest.write(cluster);
    }

    private boolean beginUnlessUnderWay(Consumer<String> notes) {
        if (standbys.rehearsalPid().isPresent()) {
            return false;
        }
        List<Slot> lacking = review();
        if (begin(lacking, false)) {
            notes.accept("Rehearsing " + lacking.size() + " processes...");
        }
        return true;
    }

    private void awaitEnd() {
        while (standbys.rehearsalPid().isPresent()) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /** Dismisses the standbys that are outdated or not wanted, and returns the nodes that lack one. The caller holds the folder's lock. */
    List<Slot> review() {
        cluster.reload();
        boolean tidied = standbys.tidy();
        JvmCommand command = new JvmCommand(cluster);
        List<Standby> surplus = new ArrayList<>(standbys.list());
        List<Slot> lacking = new ArrayList<>();
        for (Slot node : covered()) {
            if (Standbys.take(surplus, command.fingerprint(node, cluster.launchOf(node)))
                    .isEmpty()) {
                lacking.add(node);
            }
        }
        standbys.dismiss(surplus);
        if (tidied || !surplus.isEmpty()) {
            Manifest.write(cluster);
        }
        return lacking;
    }

    /** Returns at once, and says whether a rehearsal has begun. The caller holds the folder's lock. */
    boolean begin(List<Slot> nodes, boolean onIdleCpu) {
        if (nodes.isEmpty()
                || standbys.rehearsalPid().isPresent()
                || folder.dir().toFile().getUsableSpace() < LEAST_FREE_DISK_BYTES) {
            return false;
        }
        Privacy.enforce(folder);
        folder.delete(standbys.log());
        NodeConfigs.emptyTemporaryFolder(standbys.temporaryFolder());
        JvmCommand command = new JvmCommand(cluster);
        for (Slot node : nodes) {
            Launch launch = cluster.launchOf(node);
            standbys.launch(
                    node.tier(), command.fingerprint(node, launch), dir -> command.ofStandby(node, launch, dir));
        }
        Launch launch = cluster.launchOf(nodes.getFirst()).forMain(MainClasses.REHEARSAL);
        standbys.launchRehearsal(dir -> command.ofRehearsal(launch, dir, onIdleCpu));
        Manifest.write(cluster);
        return true;
    }

    private List<Slot> covered() {
        List<Slot> nodes =
                cluster.localSlots().stream().filter(Slot::startsWithCluster).toList();
        return new Demand(cluster).wantsStandbys()
                ? Allowance.ofThisMachine().choose(nodes, cluster.topology())
                : List.of();
    }
}
