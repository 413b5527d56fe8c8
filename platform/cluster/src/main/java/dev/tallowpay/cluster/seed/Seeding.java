package dev.tallowpay.cluster.seed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Manifest;
import dev.tallowpay.cluster.certificates.Certificates;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Privacy;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.cluster.folder.TopologyFiles;
import dev.tallowpay.cluster.layout.FirstLayout;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.migrate.Migration;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.plan.Charters;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Fork;
import dev.tallowpay.control.wire.Identity;
import dev.tallowpay.control.wire.Origin;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.files.Folders;
import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.store.archive.ArchiveSettings;
import dev.tallowpay.store.archive.MountedFolder;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.LineageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A new cluster's folder while a restore fills it. No node starts from it until that has finished, and a restore that was
 * interrupted begins again, but keeps its {@link #downloads}.
 */
public final class Seeding implements AutoCloseable {
    private final Folder folder;
    private final Cluster cluster;
    private final FileChannel lock;

    private Seeding(Folder folder, Cluster cluster, FileChannel lock) {
        this.folder = folder;
        this.cluster = cluster;
        this.lock = lock;
    }

    /** Makes the folder from the blueprint, unless it comes from {@code init} and has never been started. */
    public static Seeding begin(Path dir, Blueprint saved, String cut, Instant time, Optional<String> host)
            throws IOException {
        Folder folder = new Folder(dir);
        new Migration(folder).run();
        requireRoom(folder, saved, host);
        Blueprint blueprint = saved.openedFor(folder, host.isEmpty());
        Folders.create(folder.dir());
        FileChannel lock = FileChannel.open(
                folder.restoring(), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            if (lock.tryLock() == null) {
                throw new IOException("another restore is filling " + dir);
            }
            requireSameBlueprint(folder, blueprint, lock);
            Folders.sync(folder.dir());
            Topology topology = folder.initialised()
                    ? keepGuards(folder, blueprint)
                    : create(folder, blueprint).topology();
            if (takesAuthority(folder, blueprint)) {
                exchangeAuthority(folder, blueprint, topology);
            }
            install(folder, topology, blueprint, cut, time, host);
            host.ifPresent(folder::setHost);
            Cluster whole = Cluster.open(dir);
            Cluster own = host.map(whole::onHost).orElse(whole);
            if (host.isPresent() || !isEveryHost(folder)) {
                new EarlierRestore(own).requireNone();
            }
            return new Seeding(folder, own, lock);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    public Cluster cluster() {
        return cluster;
    }

    /** Whether callers who trusted the blueprint's cluster will not trust this cluster. */
    public boolean leavesAuthorityOf(Blueprint blueprint) {
        return cluster.topology().tls() && blueprint.hasOtherCertificates(folder, cluster.topology());
    }

    public List<Slot> stores() {
        return cluster.localSlots().stream().filter(Slot::isReplica).toList();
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

    /** A place in the node's data folder that outlasts an interruption, and goes once the restore has finished. */
    public Path downloads(Slot store) {
        return data(store).dir().resolve("downloads");
    }

    /** The checkpoint ends with the entry of this index. */
    public void seed(Slot store, Path checkpoint, long index) throws IOException {
        LineageFile.endAt(checkpoint, index);
        data(store).seed(checkpoint);
    }

    public void finish() throws IOException {
        Optional<ArchiveSettings> archive = ArchiveSettings.of(cluster.view());
        for (Slot store : stores()) {
            Folders.delete(downloads(store));
            if (archive.isPresent()) {
                MountedFolder.inherit(
                        archive.get().location(), cluster.view().getOrigin().getCluster(), data(store));
            }
        }
        Manifest.write(cluster);
        Files.delete(folder.restoring());
        Folders.sync(folder.dir());
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private DataFolder data(Slot store) {
        return new DataFolder(folder.dataDir(store), cluster.layout().seatOf(store));
    }

    /**
     * All hosts that have one link key and one topology's name, and restore one cut, come to the same identity. A folder that is
     * every host needs to agree with none.
     */
    private static void install(
            Folder folder, Topology topology, Blueprint blueprint, String cut, Instant time, Optional<String> host)
            throws IOException {
        Spec spec = folder.view()
                .plan()
                .orElseGet(() -> Setup.init(folder.dir(), topology).view())
                .getSpec();
        String apart = host.isEmpty() && isEveryHost(folder) ? UUID.randomUUID().toString() : topology.name();
        String drawn = new String(Secrets.derive(folder, "identity " + cut + " " + apart), UTF_8);
        ClusterState saved = blueprint.savedState();
        ClusterState charter = FirstLayout.complete(
                        Charters.restore(saved, spec, Secrets.read(folder, folder.linkSecret()), new SecureRandom()))
                .toBuilder()
                .setIdentity(Identity.newBuilder()
                        .setCluster(HexFormat.fromHexDigitsToLong(drawn, 0, 16) | 1)
                        .setIncarnation(HexFormat.fromHexDigitsToLong(drawn, 16, 32) | 1))
                .setOrigin(Origin.newBuilder()
                        .setCluster(saved.getIdentity().getCluster())
                        .setTimeMs(time.toEpochMilli()))
                .addAllForks(saved.getForksList())
                .addForks(Fork.newBuilder()
                        .setHistory(HexFormat.fromHexDigits(drawn, 8, 16) | 1)
                        .setKeptThroughMs(time.toEpochMilli()))
                .setSalt(ByteString.copyFrom(Secrets.derive(folder, "salt " + cut)))
                .build();
        folder.view().putPlan(charter);
        folder.view().startOver(charter);
    }

    private static boolean isEveryHost(Folder folder) {
        Cluster planned = Cluster.open(folder.dir());
        return planned.layout().agents().stream().allMatch(planned::isLocal);
    }

    private static void requireRoom(Folder folder, Blueprint blueprint, Optional<String> host) throws IOException {
        if (!Files.exists(folder.restoring()) && hasBeenUsed(folder)) {
            throw new InputException(
                    folder.dir() + " holds a cluster that has run, or its data; restore into a new folder");
        }
        if (folder.initialised()) {
            host.ifPresent(name -> Cluster.open(folder.dir()).onHost(name));
            Topology topology = folder.topologies().inForce();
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
        if (!folder.initialised() || takesAuthority(folder, blueprint) || lacksGuards(folder, blueprint)) {
            mark.write(own, 0);
            mark.force(true);
        }
    }

    private static boolean lacksGuards(Folder folder, Blueprint blueprint) throws IOException {
        Topology own = folder.topologies().inForce();
        return !own.withGuardsOf(blueprint.access()).equals(own);
    }

    /** A topology from {@code init} that is silent on {@code offers} or on a caller's limit does not lift what the cut had. */
    private static Topology keepGuards(Folder folder, Blueprint blueprint) throws IOException {
        TopologyFiles files = folder.topologies();
        if (lacksGuards(folder, blueprint)) {
            String text = files.portableText(files.inForce().withGuardsOf(blueprint.access()));
            folder.whileLocked(() -> {
                // Reading it refuses more limits than a topology may have.
                Topology guarded = files.read(text);
                folder.view()
                        .plan()
                        .ifPresent(plan -> folder.view()
                                .putPlan(FirstLayout.of(
                                        guarded, text, plan.getSpec().getBasePort())));
                files.putInForceBesideEdit(guarded, 0);
            });
        }
        return files.inForce();
    }

    /**
     * An operator's authority stays, unless it is the backup's too. All hosts must decide alike, so it does not count whether
     * this one has the key.
     */
    private static boolean takesAuthority(Folder folder, Blueprint blueprint) throws IOException {
        KeyFiles authority = folder.authority();
        return folder.topologies().inForce().tls()
                && blueprint.has(folder, authority.certificate(), authority.key())
                && (!Files.exists(authority.certificate())
                        || Certificates.isOwnAuthority(folder)
                        || Arrays.equals(
                                folder.read(authority.certificate()),
                                blueprint.contents(folder, authority.certificate())));
    }

    /** Clients trust the backup's authority, and not the one that {@code init} has made. A host without the key is left without. */
    private static void exchangeAuthority(Folder folder, Blueprint blueprint, Topology topology) {
        KeyFiles authority = folder.authority();
        folder.delete(folder.linkIdentity().certificate());
        if (topology.gatewayCertificate() == null) {
            folder.delete(folder.gatewayIdentity(topology).certificate());
        }
        Path borrowed = folder.run("backup-ca.key");
        Path key = Files.exists(authority.key()) ? authority.key() : borrowed;
        blueprint.putBack(folder, authority.certificate());
        try {
            folder.write(key, blueprint.contents(folder, authority.key()));
            Certificates.provideWith(folder, topology, key);
        } finally {
            folder.delete(borrowed);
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
        // No backup can know whether an issuer was removed after it.
        Topology topology = Topology.loadRecorded(file).withoutIssuers();
        return Setup.init(folder.dir(), blueprint.withCertificateAtHand(folder, topology));
    }
}
