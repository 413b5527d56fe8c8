package dev.tallowpay.cluster.remote;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.node.admin.FolderMark;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Tells a folder's own nodes from those of its copy, which has the same secrets and ports. The two are alike, so either may be
 * the original: what counts is that neither acts on the other's nodes, or learns from them.
 */
public final class Copies {
    private Copies() {}

    /** Whether another folder's node has the place of one that this folder has run. */
    public static boolean standIn(Cluster cluster) {
        return foreign(cluster.folder(), runBefore(cluster)).isPresent();
    }

    /** For a command that launches nothing, and so may also be given in a folder that has never run a node. */
    public static void refuse(Cluster cluster) {
        requireOwnPorts(cluster.folder(), runBefore(cluster));
    }

    /** A copy has the original's secrets, so its nodes would take any of the original's slots that are free. */
    public static void requireOwnPorts(Cluster cluster) {
        requireOwnPorts(cluster.folder(), cluster.localDaemons());
    }

    /** Those that run from this very folder, also if their processes cannot be seen from here. */
    public static List<Daemon> filled(Folder folder, List<Daemon> daemons) {
        return answering(folder, daemons, true);
    }

    private static void requireOwnPorts(Folder folder, List<Daemon> local) {
        foreign(folder, local).ifPresent(daemon -> {
            throw new InputException(
                    "a node of another folder answers at " + daemon.adminUrl() + ", so " + folder.dir()
                            + " may be a copy of a running cluster; it needs ports of its own, which 'up' finds unless base_port fixes them");
        });
    }

    private static Optional<Daemon> foreign(Folder folder, List<Daemon> daemons) {
        Processes processes = new Processes(folder);
        if (processes.anyRunning()) {
            return Optional.empty();
        }
        // Asked again, because a node of this folder may have just come to the foreground.
        return answering(folder, daemons, false).stream().findFirst().filter(_ -> !processes.anyRunning());
    }

    private static List<Daemon> answering(Folder folder, List<Daemon> daemons, boolean own) {
        String mark = FolderMark.of(folder.dir());
        Map<Daemon, JsonNode> answers = AdminClient.answers(daemons);
        return daemons.stream()
                .filter(daemon -> Optional.ofNullable(answers.get(daemon))
                        // Hosts on loopback share their admin ports' interface, so a port in an old view may be another
                        // node's by now.
                        .filter(facts -> facts.path("id").asInt(daemon.id()) == daemon.id())
                        .filter(facts -> mark.equals(facts.path(FolderMark.FACT).asText()) == own)
                        .isPresent())
                .toList();
    }

    private static List<Daemon> runBefore(Cluster cluster) {
        return cluster.folder().hasRunNodes() ? cluster.localDaemons() : List.of();
    }
}
