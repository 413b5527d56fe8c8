package dev.tallowpay.cluster;

import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.TierPlan;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.files.Folders;
import dev.tallowpay.node.config.LinkConfig;
import dev.tallowpay.node.config.NodeConfig;
import dev.tallowpay.node.config.PendingEdit;
import dev.tallowpay.node.config.Tls;
import dev.tallowpay.rpc.Beat;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** Writes the files that nodes start from. They hold what belongs to this machine; all else comes from the view. */
public final class NodeConfigs {
    private NodeConfigs() {}

    public static Path file(Folder folder, Daemon daemon) {
        return folder.run(daemon, ".properties");
    }

    public static boolean wasLaunched(Folder folder, Daemon daemon) {
        return Files.exists(file(folder, daemon));
    }

    /** How a process of this folder reaches the others from the given address. */
    public static LinkConfig link(Cluster cluster, String address, Path keyFile) {
        Folder folder = cluster.folder();
        Topology topology = cluster.topology();
        return new LinkConfig(
                address,
                keyFile,
                cluster.layout().contact(),
                topology.tls()
                        ? new Tls(
                                folder.authority().certificate(),
                                folder.linkIdentity(),
                                folder.gatewayIdentity(topology))
                        : null);
    }

    public static void write(Cluster cluster, Daemon daemon) {
        Folder folder = cluster.folder();
        Optional<Node> node = cluster.view().getNodesList().stream()
                .filter(each -> each.getId() == daemon.id())
                .findAny();
        emptyTemporaryFolder(temporaryFolder(folder, daemon));
        // An agent's file only shows whose process it is.
        folder.writeUnsynced(
                file(folder, daemon),
                node.map(each -> config(cluster, daemon, each).format()).orElse(""));
    }

    /** A process that is killed leaves its temporary files behind, such as a native library that it has unpacked. */
    public static Path temporaryFolder(Folder folder, Daemon daemon) {
        return folder.run(daemon, ".tmp");
    }

    public static void emptyTemporaryFolder(Path temporary) {
        try {
            Folders.delete(temporary);
            Files.createDirectories(temporary);
        } catch (IOException noRoom) {
            // A full disk must not keep a node down, and one that the command has launched needs no such file.
        }
    }

    /** A node runs in the folder, so a relative path follows a folder that is moved, and never leads into another. */
    private static NodeConfig config(Cluster cluster, Daemon daemon, Node node) {
        Folder folder = cluster.folder();
        TierPlan plan = cluster.topology().tier(daemon instanceof Slot slot ? slot.tier() : Tier.STORE);
        return new NodeConfig(
                daemon.id(),
                daemon.name(),
                daemon.host().name(),
                folder.dir().relativize(folder.view().dir()),
                Path.of(node.getFolder()),
                link(cluster, daemon.host().address(), folder.dir().relativize(folder.linkSecret())),
                cluster.topology().publicAdmin(),
                plan.retryShare(),
                plan.turnPause(),
                beat(cluster),
                Optional.of(new PendingEdit(
                                cluster.view().getSpecVersion(),
                                cluster.topology().shared()))
                        .filter(_ -> folder.topologies().awaitsApply()));
    }

    /** The gateways' pause, if it is long enough and all nodes go by this machine's clock. */
    private static Duration beat(Cluster cluster) {
        Duration pause = cluster.topology().tier(Tier.GATEWAY).turnPause();
        return pause.compareTo(Beat.SHORTEST) >= 0 && cluster.slots().stream().allMatch(cluster::isLocal)
                ? pause
                : Duration.ZERO;
    }
}
