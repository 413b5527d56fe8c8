package dev.tallowpay.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.rpc.Tier;
import java.util.List;
import java.util.OptionalLong;

/** Writes the files that tell other tools where the nodes are. Nothing here reads them back. */
final class Manifest {
    private Manifest() {}

    static void write(Folder folder, List<Slot> slots, Processes processes) {
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        root.put("token_key_file", folder.dir().relativize(folder.tokenKey()).toString());
        ArrayNode nodes = root.putArray("nodes");
        for (Slot slot : slots) {
            ObjectNode node = nodes.addObject()
                    .put("name", slot.name())
                    .put("tier", slot.tier().label());
            OptionalLong pid = processes.pid(slot);
            node.put("pid", pid.isPresent() ? Long.valueOf(pid.getAsLong()) : null);
            if (slot.tier() == Tier.GATEWAY) {
                node.put("url", slot.url().toString());
            }
            if (slot.tier() == Tier.STORE) {
                node.put("group", slot.group());
                node.put(
                        "data_dir",
                        folder.dir().relativize(folder.dataDir(slot)).toString());
            }
            node.put("admin_url", slot.adminUrl().toString());
            node.put("host", slot.host().name()).put("zone", slot.zone());
        }
        folder.publish(folder.manifest(), root.toPrettyString() + "\n");
        folder.publish(folder.scrapeTargets(), scrapeTargets(slots).toPrettyString() + "\n");
    }

    /** In the format of Prometheus's file-based service discovery. */
    private static ArrayNode scrapeTargets(List<Slot> slots) {
        ArrayNode targets = JsonNodeFactory.instance.arrayNode();
        for (Slot slot : slots) {
            ObjectNode target = targets.addObject();
            target.putArray("targets").add(slot.adminUrl().getAuthority());
            ObjectNode labels = target.putObject("labels")
                    .put("instance", slot.name())
                    .put("tier", slot.tier().label())
                    .put("host", slot.host().name())
                    .put("zone", Integer.toString(slot.zone()))
                    .put("spare", Boolean.toString(slot.spare()));
            if (slot.tier() == Tier.STORE) {
                labels.put("group", Integer.toString(slot.group()));
            }
        }
        return targets;
    }
}
