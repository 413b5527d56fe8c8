package dev.tallowpay.cluster;

import dev.tallowpay.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/** Turns a topology into the files that nodes start from, so that a node needs no YAML parser and no layout rules. */
final class NodeConfigs {
    private NodeConfigs() {}

    static Path file(Folder folder, Slot slot) {
        return folder.run(slot.name() + ".properties");
    }

    /** Whether the node was last launched to fill this very slot, and not an earlier one of its name. */
    static boolean launchedFor(Folder folder, Slot slot) {
        try {
            return NodeConfig.read(file(folder, slot)).posting().isSameProcessAs(slot.posting());
        } catch (IOException e) {
            throw new ClusterException("cannot read " + file(folder, slot), e);
        }
    }

    /** Whether this is a node's command line: a JVM's options, a main class, and the node's file. */
    static boolean startsANode(List<String> command) {
        return command.contains("-cp") && command.getLast().matches("(?s).*/run/[a-z]+-[0-9]+\\.properties");
    }

    static void write(Folder folder, Topology topology, Collection<Slot> slots) {
        for (Slot slot : slots) {
            StoreSeats.prepare(folder, slot);
            TierPlan plan = topology.tier(slot.tier());

            NodeConfig config = new NodeConfig(
                    slot.posting(),
                    within(folder, folder.maps().dir()),
                    topology.publicAdmin(),
                    within(folder, folder.dataDir(slot)),
                    StoreSeats.clusterId(folder),
                    within(folder, folder.linkSecret()),
                    within(folder, folder.tokenKey()),
                    folder.salt(),
                    plan.retryShare(),
                    plan.turnPause(),
                    topology.openingCredit(),
                    topology.access(),
                    topology.tls()
                            ? new NodeConfig.Tls(
                                    folder.authority().certificate(),
                                    folder.linkIdentity(),
                                    folder.gatewayIdentity(topology))
                            : null);
            folder.writeUnsynced(file(folder, slot), config.format());
        }
    }

    /**
     * For what a node uses all its life. It runs in the folder, so such a path follows a folder that is moved, and never
     * leads into another that has taken its name.
     */
    private static Path within(Folder folder, Path file) {
        return folder.dir().relativize(file);
    }
}
