package dev.tallowpay.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.node.FolderMark;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Tells a folder's own nodes from those of its copy, which has the same secrets and ports. The two are alike, so either
 * may be the original: what counts is that neither acts on the other's nodes, or learns from them.
 */
public final class Copies {
    private Copies() {}

    /** Whether another folder's node has the place of one that this folder has run. */
    public static boolean standIn(Cluster cluster) {
        return foreign(new Folder(cluster.dir()), runBefore(cluster)).isPresent();
    }

    /** For a command that launches nothing, and so may also be given in a folder that has never run a node. */
    public static void refuse(Cluster cluster) {
        requireOwnPorts(new Folder(cluster.dir()), runBefore(cluster));
    }

    /** A copy has the original's secrets, so its nodes would take any of the original's slots that are free. */
    static void requireOwnPorts(Folder folder, List<Slot> local) {
        foreign(folder, local).ifPresent(slot -> {
            throw new InputException(
                    "a node of another folder answers at " + slot.adminUrl() + ", so " + folder.dir()
                            + " may be a copy of a running cluster; it needs ports of its own, which 'up' finds unless base_port fixes them");
        });
    }

    /** One of these slots that a node of this very folder fills, also if its process cannot be seen from here. */
    static Optional<Slot> filled(Folder folder, List<Slot> slots) {
        return answering(folder, slots, true);
    }

    private static Optional<Slot> foreign(Folder folder, List<Slot> slots) {
        Processes processes = new Processes(folder);
        if (processes.anyRunning()) {
            return Optional.empty();
        }
        // Asked again, because a node of this folder may have just come to the foreground.
        return answering(folder, slots, false).filter(_ -> !processes.anyRunning());
    }

    private static Optional<Slot> answering(Folder folder, List<Slot> slots, boolean own) {
        String mark = FolderMark.of(folder.dir());
        Map<Slot, JsonNode> answers = AdminClient.answers(slots);
        return slots.stream()
                .filter(slot -> Optional.ofNullable(answers.get(slot))
                        .filter(facts -> mark.equals(facts.path(FolderMark.FACT).asText()) == own)
                        .isPresent())
                .findFirst();
    }

    private static List<Slot> runBefore(Cluster cluster) {
        Folder folder = new Folder(cluster.dir());
        return cluster.localSlots().stream()
                .filter(slot -> StoreSeats.hasRun(folder, slot))
                .toList();
    }
}
