package dev.tallowpay.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;

/** Writes the files that tell other tools where the nodes are. Nothing here reads them back. */
final class Manifest {
    /** Says that a release has written the file which gives a new cluster a {@link Founding} permit. */
    private static final String PERMITS = "founds_by_permit";

    private Manifest() {}

    static void write(Folder folder, List<Slot> slots, Processes processes) {
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        root.put("token_key_file", folder.dir().relativize(folder.tokenKey()).toString());
        root.put(PERMITS, true);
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
        try {
            folder.publish(folder.manifest(), root.toPrettyString() + "\n");
        } catch (ClusterException noRoom) {
            // Longer pids may need another block. Without white space they do not.
            folder.publish(folder.manifest(), root + "\n");
        }
        folder.publish(folder.scrapeTargets(), scrapeTargets(slots).toPrettyString() + "\n");
    }

    /** Whether it is as release 0.4.0 wrote it before any launch. */
    static boolean isOldAndUnused(Folder folder) {
        try {
            JsonNode root = new ObjectMapper().readTree(folder.manifest().toFile());
            return root.has("nodes")
                    && !root.has(PERMITS)
                    && root.findValues("pid").stream().allMatch(JsonNode::isNull);
        } catch (IOException missingOrDamaged) {
            return false;
        }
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
