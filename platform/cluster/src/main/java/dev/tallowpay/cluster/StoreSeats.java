package dev.tallowpay.cluster;

import dev.tallowpay.node.map.Posting.Stage;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.Seat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** What a cluster's folder remembers about its store nodes' data, away from the disks that hold it. */
final class StoreSeats {
    private StoreSeats() {}

    /**
     * The cluster's identity, made at the first call. It comes from the salt, which all hosts share, so that each
     * host of an upgraded cluster arrives at the same one.
     */
    static long clusterId(Folder folder) {
        Path file = folder.clusterId();
        if (!Files.exists(file)) {
            long id = UUID.nameUUIDFromBytes(Secrets.salt(folder)).getLeastSignificantBits();
            folder.write(file, HexFormat.of().toHexDigits(id) + "\n");
        }
        return folder.text(file)
                .filter(text -> text.matches("\\p{XDigit}{16}"))
                .map(HexFormat::fromHexDigitsToLong)
                .orElseThrow(() -> new InputException(file + " must hold the cluster's 16 hex digits, as the file"
                        + " log/identity in any store node's data folder does"));
    }

    /**
     * Call before each launch. An empty data folder may be a missing mount, so it is made ready to begin a shard only if
     * that shard is known to be new: by the permit of a new cluster, or because the map has yet to put its group in force.
     * A restore calls it from several threads.
     */
    static synchronized void prepare(Folder folder, Slot slot) {
        if (slot.tier() != Tier.STORE) {
            return;
        }
        Founding founding = new Founding(folder);
        endFoundingIfBegun(folder, List.of(slot));
        DataFolder data = new DataFolder(folder.dataDir(slot), Seat.of(clusterId(folder), slot.index()));
        boolean isNew = slot.posting().stage() == Stage.PLANNED || founding.permits(slot);
        if (isNew && slot.posting().generation() == 0 && !data.hasData()) {
            try {
                data.format();
                Privacy.close(data.dir());
            } catch (IOException e) {
                throw new ClusterException("cannot prepare " + data.dir(), e);
            }
        }
        founding.spend(slot);
        if (!Files.exists(folder.seat(slot))) {
            folder.write(folder.seat(slot), "This node has been started, so an empty data folder means lost data.\n");
        }
    }

    /** A permit that these nodes have outlived came with an early copy of the folder. */
    static void endFoundingIfBegun(Folder folder, List<Slot> slots) {
        Founding founding = new Founding(folder);
        if (slots.stream()
                .anyMatch(slot -> (founding.lists(slot) || founding.unstarted())
                        && (hasRun(folder, slot) || founding.wasSpentOnThisMachine(slot)))) {
            founding.end();
        }
    }

    /** Without this, the copy of an unstarted folder would launch shards that can only stay idle. */
    static void refuseToFoundAgain(Folder folder, List<Slot> local, List<Slot> starting) {
        Founding founding = new Founding(folder);
        if (!founding.isAnothers()) {
            return;
        }
        for (Slot slot : starting) {
            long emptyReplicas = local.stream()
                    .filter(other -> other.group() == slot.group() && founding.lists(other))
                    .count();
            if (founding.lists(slot) && emptyReplicas == Roster.REPLICAS) {
                throw new InputException(
                        ("%s has no store data, and was copied from a folder that may have run since, so its shards must not"
                                        + " begin again. Attach the data, or restore a backup. For a new cluster, run 'init' in an"
                                        + " empty folder on this machine")
                                .formatted(folder.dir()));
            }
        }
    }

    /** Whether the folder has any trace of the node's having been launched. */
    static boolean hasRun(Folder folder, Slot slot) {
        return hasData(folder, slot)
                || Stream.of(NodeConfigs.file(folder, slot), folder.log(slot), folder.seat(slot))
                        .anyMatch(Files::exists);
    }

    /** Whichever cluster's it is. */
    private static boolean hasData(Folder folder, Slot slot) {
        return slot.tier() == Tier.STORE && new DataFolder(folder.dataDir(slot), Seat.of(0, slot.index())).hasData();
    }
}
