package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.files.Folders;
import dev.tallowpay.node.ReplacedKeys;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.LineageFile;
import dev.tallowpay.store.folder.Seat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A new cluster's folder while a restore fills it. No node starts from it until that has finished, and a restore that was
 * interrupted begins again.
 */
public final class Seeding implements AutoCloseable {
    private final Folder folder;
    private final Cluster cluster;
    private final FileChannel lock;
    private final long clusterId;

    private Seeding(Folder folder, Cluster cluster, FileChannel lock) {
        this.folder = folder;
        this.cluster = cluster;
        this.lock = lock;
        this.clusterId = StoreSeats.clusterId(folder);
    }

    /** Makes the folder from the blueprint, unless it comes from {@code init} and has never been started. */
    public static Seeding begin(Path dir, Blueprint blueprint, String cut, Optional<String> host) throws IOException {
        Folder folder = new Folder(dir);
        requireRoom(folder, blueprint, host);
        Folders.create(folder.dir());
        FileChannel lock = FileChannel.open(
                folder.restoring(), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            if (lock.tryLock() == null) {
                throw new IOException("another restore is filling " + dir);
            }
            requireSameBlueprint(folder, blueprint, lock);
            Folders.sync(folder.dir());
            // With none, the folder has the key that init makes, which all its hosts share.
            if (!blueprint.tokenKeys().byName().isEmpty()) {
                blueprint.tokenKeys().writeTo(folder);
            }
            Cluster whole = folder.initialised() ? Cluster.open(dir) : create(folder, blueprint);
            folder.keep(whole.map().with(blueprint.slotTable()));
            whole.reload();
            host.ifPresent(folder::setHost);
            // Hosts that were restored from different backups, or not at all, then refuse each other.
            Secrets.deriveSalt(folder, cut);
            return new Seeding(folder, host.map(whole::onHost).orElse(whole), lock);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Until then the folder may lack its topology, and must not be given another. */
    public static void requireFinished(Path dir) {
        Folder folder = new Folder(dir);
        if (Files.exists(folder.restoring())) {
            throw new InputException("the restore into " + folder.dir() + " has not finished; run it again");
        }
    }

    public Cluster cluster() {
        return cluster;
    }

    /** A restore that has no key to give leaves the folder's own, which an interrupted one may have put there. */
    public void dropTokenKeys(Set<String> retired) throws IOException {
        TokenKeyFiles.of(cluster)
                .without(retired)
                .orElseGet(TokenKeyFiles::fresh)
                .writeTo(folder);
        // Another host may be restored without word of these, and its gateways will ask.
        for (String key : retired) {
            new ReplacedKeys(folder.tokenKey()).add(key);
        }
    }

    public List<Slot> stores() {
        return cluster.localSlots().stream()
                .filter(slot -> slot.tier() == Tier.STORE)
                .toList();
    }

    /** Empties the node's data folder, which may be a link or a mount, and makes a folder in it. */
    public Path emptyCheckpoint(Slot store) throws IOException {
        DataFolder data = data(store);
        Folders.create(data.dir());
        Privacy.close(data.dir());
        for (Path part : List.of(data.state(), data.log(), data.snapshots())) {
            Folders.delete(part);
        }
        return Files.createDirectories(data.snapshots().resolve("restored"));
    }

    /** The checkpoint ends with the entry of this index. */
    public void seed(Slot store, Path checkpoint, long index) throws IOException {
        LineageFile.endAt(checkpoint, index);
        data(store).seed(checkpoint);
        StoreSeats.prepare(folder, store);
    }

    public void finish() throws IOException {
        // Or a copy of this folder would begin the shards that have no replica here empty.
        folder.locked(() -> {
            new Founding(folder).end();
            Manifest.write(folder, cluster.slots(), new Processes(folder));
            return folder;
        });
        Files.delete(folder.restoring());
        Folders.sync(folder.dir());
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private DataFolder data(Slot store) {
        return new DataFolder(folder.dataDir(store), Seat.of(clusterId, store.index()));
    }

    private static void requireRoom(Folder folder, Blueprint blueprint, Optional<String> host) throws IOException {
        if (!Files.exists(folder.restoring()) && hasBeenUsed(folder)) {
            throw new InputException(
                    folder.dir() + " holds a cluster that has run, or its data; restore into a new folder");
        }
        if (folder.initialised()) {
            Cluster cluster = Cluster.open(folder.dir());
            host.ifPresent(cluster::onHost);
            Topology topology = cluster.topology();
            if (topology.shards() != blueprint.shards() || topology.openingCredit() != blueprint.openingCredit()) {
                throw new InputException("the backup needs a topology with %s store groups and opening_credit %s"
                        .formatted(blueprint.shards(), blueprint.openingCredit()));
            }
        } else if (host.isPresent()) {
            throw new InputException(
                    "--host needs the secrets that all hosts share: run 'init' once, and copy its folder to each host");
        }
    }

    /**
     * What an interrupted restore has taken from its backup would pass for the work of {@code init}, so the mark names
     * it. Closing any other descriptor of the mark would end the lock.
     */
    private static void requireSameBlueprint(Folder folder, Blueprint blueprint, FileChannel mark) throws IOException {
        ByteBuffer own = UTF_8.encode(blueprint.digest());
        ByteBuffer found = ByteBuffer.allocate(own.remaining());
        if (mark.read(found, 0) > 0 && !found.flip().equals(own)) {
            throw new InputException(
                    folder.dir()
                            + " is half restored from a backup with another topology, or of another cluster; restore into a new folder");
        }
        if (!folder.initialised()) {
            mark.write(own, 0);
            mark.force(true);
        }
    }

    private static boolean hasBeenUsed(Folder folder) throws IOException {
        if (!Files.isDirectory(folder.dir())) {
            return false;
        }
        try (Stream<Path> entries = Files.list(folder.dir())) {
            return Folders.hasContents(folder.dir().resolve("logs"))
                    || entries.anyMatch(entry -> entry.endsWith("seats")
                            || Files.exists(entry.resolve("state"))
                            || Files.exists(entry.resolve("log")));
        }
    }

    private static Cluster create(Folder folder, Blueprint blueprint) throws IOException {
        blueprint.putBack(
                folder, folder.authority().certificate(), folder.authority().key());
        Path file = folder.run("backup-topology.yaml");
        folder.write(file, blueprint.topology());
        Files.deleteIfExists(folder.linkSecret());
        return Cluster.init(folder.dir(), blueprint.withCertificateAtHand(folder, Topology.loadRecorded(file)));
    }
}
