package dev.tallowpay.cluster.start;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Manifest;
import dev.tallowpay.cluster.certificates.Certificates;
import dev.tallowpay.cluster.change.Limits;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.HandOut;
import dev.tallowpay.cluster.folder.Privacy;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.cluster.layout.Ports;
import dev.tallowpay.cluster.migrate.Migration;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.wire.ClusterState;
import java.nio.file.Path;
import java.util.Optional;

/** Makes a cluster's folder, or brings it in line with a changed topology. Repeating it changes nothing. */
public final class Setup {
    private Setup() {}

    /** Makes the folder and its secrets, or applies a changed topology to a stopped cluster. Starts nothing. */
    public static Cluster init(Path dir, Topology topology) {
        new Migration(new Folder(dir)).run();
        apply(new Folder(dir), topology);
        Cluster cluster = Cluster.open(dir);
        Manifest.write(cluster);
        return cluster;
    }

    private static void apply(Folder folder, Topology topology) {
        folder.whileLocked(() -> {
            Optional<ClusterState> view = folder.view().read();
            if (view.isEmpty()) {
                plan(folder, topology);
                return;
            }
            folder.view().keep(view.get());
            if (topology.equals(folder.topologies().inForce())) {
                provideCertificates(folder, topology);
            } else {
                edit(folder, topology, view.get());
            }
            Privacy.enforce(folder);
        });
    }

    private static void plan(Folder folder, Topology topology) {
        Optional<Integer> earlier =
                folder.view().plan().map(plan -> plan.getSpec().getBasePort());
        int basePort =
                topology.basePort().orElseGet(() -> earlier.orElseGet(() -> Ports.findRun(topology.portCount())));
        ClusterState plan = FirstLayout.of(topology, folder.topologies().portableText(topology), basePort);
        Secrets.provideLinkKey(folder);
        if (earlier.isEmpty()) {
            Secrets.provideWrappingKey(folder);
        }
        provideCertificates(folder, topology);
        new HandOut(folder).name();
        folder.view().putPlan(plan);
        Privacy.enforce(folder);
        // Last, because it marks the folder as complete.
        folder.topologies().putInForce(topology, 0);
    }

    private static void edit(Folder folder, Topology topology, ClusterState view) {
        if (new Processes(folder).anyRunning()) {
            throw new InputException(
                    folder.dir()
                            + " is running with another topology; change it with 'apply', stop it with 'down' first, or launch single nodes with 'start'");
        }
        Limits.checkStopped(view, topology);
        Optional<ClusterState> moved = new Relocation(folder).to(topology);
        provideCertificates(folder, topology);
        moved.ifPresent(folder.view()::keep);
        folder.topologies().putEditInForce(topology);
    }

    /** If TLS is turned on once the folders have been handed out, each host must come to the same authority by itself. */
    private static void provideCertificates(Folder folder, Topology topology) {
        if (!topology.tls()) {
            return;
        }
        if (topology.hosts().size() > 1
                && folder.initialised()
                && !folder.topologies().inForce().tls()) {
            Certificates.provide(folder, topology, Secrets.authoritySeed(folder));
        } else {
            Certificates.provide(folder, topology);
        }
    }
}
