package dev.tallowpay.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Standbys;
import dev.tallowpay.rpc.Tier;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Writes the files that tell other tools where the nodes are. Nothing here reads them back. */
public final class Manifest {
    private Manifest() {}

    public static void write(Cluster cluster) {
        Folder folder = cluster.folder();
        folder.whileLocked(() -> {
            cluster.reload();
            ObjectNode root = JsonNodeFactory.instance.objectNode();
            root.put(
                    "token_key_file", folder.dir().relativize(folder.tokenKey()).toString());
            ArrayNode nodes = root.putArray("nodes");
            ArrayNode targets = JsonNodeFactory.instance.arrayNode();
            for (Daemon daemon : cluster.daemons()) {
                ObjectNode node = describe(daemon, cluster.pid(daemon));
                nodes.add(node);
                targets.add(scrapeTarget(daemon, node));
            }
            addStandbys(new Standbys(folder), nodes);
            try {
                folder.publish(folder.manifest(), root.toPrettyString() + "\n");
            } catch (ClusterException noRoom) {
                // Longer pids may need another block. Without white space they do not.
                folder.publish(folder.manifest(), root + "\n");
            }
            folder.publish(folder.scrapeTargets(), targets.toPrettyString() + "\n");
        });
    }

    private static void addStandbys(Standbys standbys, ArrayNode nodes) {
        for (Standbys.Standby standby : standbys.list()) {
            nodes.addObject()
                    .put("name", standby.files().name())
                    .put("tier", "standby")
                    .put("pid", standby.pid())
                    .put("stands_in_for", standby.tier().label())
                    .put("ready", standby.isReady());
        }
        standbys.rehearsalPid()
                .ifPresent(pid -> nodes.addObject()
                        .put("name", Standbys.REHEARSAL)
                        .put("tier", Standbys.REHEARSAL)
                        .put("pid", pid));
    }

    private static ObjectNode describe(Daemon daemon, OptionalLong pid) {
        ObjectNode node =
                JsonNodeFactory.instance.objectNode().put("name", daemon.name()).put("tier", daemon.kind());
        node.put("pid", pid.isPresent() ? Long.valueOf(pid.getAsLong()) : null);
        node.put("admin_url", daemon.adminUrl().toString())
                .put("host", daemon.host().name());
        String zone = daemon.host().zone();
        if (!zone.matches("[0-9]{1,9}")) {
            node.put("zone", zone);
        } else {
            node.put("zone", daemon instanceof Slot slot ? slot.zone() : Integer.parseInt(zone));
        }
        if (daemon instanceof Slot slot) {
            if (slot.tier() == Tier.GATEWAY) {
                node.put("url", slot.url().toString());
            }
            if (slot.isReplica()) {
                node.put("group", slot.group());
            }
            if (slot.tier() == Tier.STORE) {
                node.put("data_dir", slot.folder());
            }
        }
        return node;
    }

    /** In the format of Prometheus's file-based service discovery. */
    private static ObjectNode scrapeTarget(Daemon daemon, ObjectNode node) {
        ObjectNode target = JsonNodeFactory.instance.objectNode();
        target.putArray("targets").add(daemon.adminUrl().getAuthority());
        ObjectNode labels = target.putObject("labels").put("instance", daemon.name());
        Stream.of("tier", "host", "zone", "group")
                .filter(node::has)
                .forEach(label -> labels.put(label, node.path(label).asText()));
        labels.put("spare", Boolean.toString(daemon instanceof Slot slot && !slot.startsWithCluster()));
        return target;
    }
}
