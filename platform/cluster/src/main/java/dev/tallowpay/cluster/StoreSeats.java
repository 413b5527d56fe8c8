package dev.tallowpay.cluster;

import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.Seat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.UUID;

/** What a cluster's folder remembers about its store nodes' data, away from the disks that hold it. */
final class StoreSeats {
    private StoreSeats() {}

    /**
     * The cluster's identity, made at the first call. It comes from the salt, which all hosts share, so that each
     * host of an upgraded cluster arrives at the same one.
     */
    static long clusterId(Folder folder) {
        Path file = folder.dir().resolve("cluster.id");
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

    /** Call before each launch. Formats the folder of a seat's first holder if it has never run here, and never again. */
    static void prepare(Folder folder, Slot slot) {
        Path record = folder.dir().resolve("seats").resolve(slot.name());
        if (slot.tier() != Tier.STORE || Files.exists(record)) {
            return;
        }
        DataFolder data = new DataFolder(folder.dataDir(slot), Seat.of(clusterId(folder), slot.index()));
        // Releases before 0.4.0 kept no record, but left a log.
        if (slot.posting().generation() == 0 && !data.hasData() && !Files.exists(folder.log(slot))) {
            try {
                data.format();
            } catch (IOException e) {
                throw new ClusterException("cannot prepare " + data.dir(), e);
            }
        }
        folder.write(record, "This node has been started, so an empty data folder means lost data.\n");
    }
}
