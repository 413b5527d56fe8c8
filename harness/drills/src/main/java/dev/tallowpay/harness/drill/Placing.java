package dev.tallowpay.harness.drill;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.HandOut;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.harness.faults.CoreSplit;
import dev.tallowpay.harness.history.Part;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which nodes and which share of the load are this machine's.
 *
 * @param loadParts how many machines send load; they are the parts with the lowest indexes
 * @param shared whether other machines take part
 */
record Placing(Cluster cluster, Part part, int loadParts, boolean shared) {
    /** A drill writes made-up orders and destroys disks, so it uses stored data only where it finds this file. */
    static final String MADE_FOR_DRILLS = "made-for-drills";

    static Placing alone(Topology topology, Path out) {
        Part part = new Part(out, 0);
        return new Placing(Setup.init(Stage.clusterDir(part), topology), part, 1, false);
    }

    /** Works on a copy of the machine's cluster folder, which can therefore serve many drills. */
    static Placing among(DrillOptions.Machine machine, Path out) throws IOException {
        Cluster original = Cluster.open(machine.dir()).onHost(machine.host());
        for (Slot store : original.slots(Tier.STORE)) {
            Path data = original.dataDir(store);
            if (Folders.hasContents(data) && !Files.exists(data.resolve(MADE_FOR_DRILLS))) {
                throw new InputException(machine.dir() + " holds data; a drill needs a folder fresh from 'init'");
            }
        }
        machine.loadHosts().forEach(original::onHost);
        List<String> hosts =
                original.topology().hosts().stream().map(Host::name).toList();
        List<String> senders = hosts.stream()
                .filter(host ->
                        machine.loadHosts().isEmpty() || machine.loadHosts().contains(host))
                .toList();
        List<String> order =
                Stream.concat(senders.stream(), hosts.stream()).distinct().toList();
        Part part = new Part(out, order.indexOf(machine.host()));
        Folders.copy(machine.dir(), Stage.clusterDir(part));
        new HandOut(new Folder(Stage.clusterDir(part))).forget();
        return new Placing(Cluster.open(Stage.clusterDir(part)).onHost(machine.host()), part, senders.size(), true);
    }

    /** How many machines the cluster has. */
    int parts() {
        return shared ? cluster.topology().hosts().size() : 1;
    }

    /** Among several machines, the generator gets cores of its own by getting hosts of its own. */
    CoreSplit coreSplit(boolean overload) throws IOException {
        return shared ? CoreSplit.NONE : CoreSplit.ofThisProcess(overload);
    }

    boolean sendsLoad() {
        return part.index() < loadParts;
    }
}
