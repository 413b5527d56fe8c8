package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.files.Folders;
import dev.tallowpay.node.KeyFiles;
import dev.tallowpay.node.Membership;
import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.MapFolder;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** The files of a cluster's folder: where each is, and how it is written. */
record Folder(Path dir) {
    /** File locks belong to the process, so its threads must take turns before they ask for one. */
    private static final Object THREADS = new Object();

    private static final String OWNER_ONLY = "rw-------";
    private static final String WORLD_READABLE = "rw-r--r--";

    Folder {
        dir = dir.toAbsolutePath().normalize();
    }

    /** The topology that users edit. It takes effect with {@code apply}, or at the next {@code up} of a stopped cluster. */
    Path topologyFile() {
        return dir.resolve("topology.yaml");
    }

    /** The topology last put in force on this machine. Its settings count; of nodes and hosts, the map knows better. */
    Path appliedTopology() {
        return dir.resolve("applied-topology");
    }

    Path manifest() {
        return dir.resolve("cluster.json");
    }

    Path scrapeTargets() {
        return dir.resolve("prometheus-targets.json");
    }

    Path tokenKey() {
        return dir.resolve("token.key");
    }

    Path linkSecret() {
        return dir.resolve("link.key");
    }

    /** Exists while a restore has not finished. */
    Path restoring() {
        return dir.resolve("restoring");
    }

    Path salt() {
        return dir.resolve("salt.key");
    }

    /** The hosts of each group's replicas, in a folder that is older than the map. */
    Path placement() {
        return dir.resolve("placement");
    }

    /** The same for the map that last ran, while edits of the stopped cluster have yet to. */
    Path placementBeforeEdits() {
        return dir.resolve("placement-before-edits");
    }

    /** See {@link Founding}. */
    Path founding() {
        return dir.resolve(Membership.FOUNDING);
    }

    Path clusterId() {
        return dir.resolve("cluster.id");
    }

    /** Exists once this store node has been launched or restored here. */
    Path seat(Slot store) {
        return dir.resolve("seats", store.name());
    }

    KeyFiles authority() {
        return keyFiles("ca");
    }

    KeyFiles linkIdentity() {
        return keyFiles("node");
    }

    /** Where a restore puts a backup's copy of the user's own certificate. */
    KeyFiles keptCertificate() {
        return new KeyFiles(dir.resolve("tls", "own-gateway.pem"), dir.resolve("tls", "own-gateway.key"));
    }

    KeyFiles gatewayIdentity(Topology topology) {
        return Objects.requireNonNullElse(topology.gatewayCertificate(), keyFiles("gateway"));
    }

    Path dataDir(Slot slot) {
        return dir.resolve(slot.name());
    }

    Path log(Slot slot) {
        return dir.resolve("logs", slot.name() + ".log");
    }

    /** What belongs to one machine and can be made again: pids, ports and the nodes' configuration. */
    Path run(String name) {
        return dir.resolve("run", name);
    }

    boolean initialised() {
        return Files.exists(appliedTopology()) || Files.exists(topologyFile());
    }

    MapFolder maps() {
        return new MapFolder(dir.resolve("map"));
    }

    Optional<ClusterMap> storedMap() {
        try {
            return maps().read();
        } catch (IOException e) {
            throw new ClusterException("cannot read the cluster's map", e);
        }
    }

    /** Keeps the map, unless a later version is here. */
    void keep(ClusterMap map) {
        try {
            maps().prefer(map);
            new NodeUser(dir).giveBack(maps().file(map.stamp()));
        } catch (IOException e) {
            throw new ClusterException("cannot write to " + maps().dir(), e);
        }
    }

    /** A folder that is older than the map has the layout that its topology gave it. */
    Layout layout() {
        Topology settings = settings();
        return new Layout(
                storedMap()
                        .orElseGet(() ->
                                Planner.first(settings, settings.basePort().orElseGet(this::oldBasePort))),
                settings);
    }

    /** A folder of release 0.3.0 or earlier has only the users' file. */
    Topology settings() {
        return Files.exists(appliedTopology())
                ? Topology.loadRecorded(appliedTopology())
                : Topology.load(topologyFile().toString());
    }

    TopologyEdit topologyEdit() {
        Topology before = settings();
        return new TopologyEdit(
                before, topologyEdited() ? Topology.load(topologyFile().toString()) : before, layout().map());
    }

    boolean topologyEdited() {
        return Files.exists(topologyFile()) && !topologyFileMeans(settings());
    }

    /** Leaves the users' file, with its comments, alone if it means the same. */
    void putInForce(Topology topology) {
        String text = TopologyWriter.write(portable(topology));
        if (!topologyFileMeans(topology)) {
            write(topologyFile(), text);
        }
        // A full disk must not keep `up` from launching nodes.
        if (!text(appliedTopology()).equals(Optional.of(text.strip()))) {
            write(appliedTopology(), text);
        }
    }

    /** Names the folder's own files from within it, so that the folder can be renamed or copied. */
    private Topology portable(Topology topology) {
        KeyFiles kept = keptCertificate();
        return kept.equals(topology.gatewayCertificate())
                ? topology.withGatewayCertificate(
                        new KeyFiles(dir.relativize(kept.certificate()), dir.relativize(kept.key())))
                : topology;
    }

    private boolean topologyFileMeans(Topology topology) {
        try {
            return Topology.loadRecorded(topologyFile()).equals(topology);
        } catch (InputException missingOrMalformed) {
            return false;
        }
    }

    /** Where a folder that is older than the map kept its first port; 0 if that is lost. */
    private int oldBasePort() {
        return text(run("base-port")).map(Integer::parseInt).orElse(0);
    }

    /** The host that this machine last started nodes as. */
    Optional<String> host() {
        return text(run("host"));
    }

    void setHost(String name) {
        if (!host().equals(Optional.of(name))) {
            write(run("host"), name + "\n");
        }
    }

    /** Runs the action while no other thread or command changes this folder. */
    <T> T locked(Supplier<T> action) {
        synchronized (THREADS) {
            try {
                Files.createDirectories(dir.resolve("run"));
                Files.createDirectories(dir.resolve("logs"));
                try (FileChannel lock =
                        FileChannel.open(run("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                    lock.lock();
                    return action.get();
                }
            } catch (IOException e) {
                throw new ClusterException("cannot use " + dir, e);
            }
        }
    }

    byte[] read(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new ClusterException("cannot read " + file, e);
        }
    }

    Optional<String> text(Path file) {
        return Files.exists(file)
                ? Optional.of(new String(read(file), UTF_8).strip()).filter(text -> !text.isEmpty())
                : Optional.empty();
    }

    /** Replaces a file in one step that outlasts a power cut. Only its owner can read it. */
    void write(Path file, String text) {
        write(file, text.getBytes(UTF_8));
    }

    void write(Path file, byte[] bytes) {
        replace(file, bytes, OWNER_ONLY, true);
    }

    void delete(Path file) {
        try {
            if (Files.exists(file)) {
                Folders.delete(file);
                Folders.sync(file.resolveSibling("."));
            }
        } catch (IOException e) {
            throw new ClusterException("cannot delete " + file, e);
        }
    }

    void rename(Path from, Path to) {
        try {
            Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
            Folders.sync(dir);
        } catch (IOException e) {
            throw new ClusterException("cannot write " + to, e);
        }
    }

    /** The same for a file that holds no secret and that other users' programs, such as Prometheus, read. See {@link #refresh}. */
    void publish(Path file, String text) {
        refresh(file, text.getBytes(UTF_8), WORLD_READABLE, true);
    }

    /**
     * As {@link #write}, but a power cut may leave it empty: for what is written at each launch of a node, and ends
     * with it. See {@link #refresh}.
     */
    void writeUnsynced(Path file, String text) {
        refresh(file, text.getBytes(UTF_8), OWNER_ONLY, false);
    }

    /**
     * For what every launch writes again. A full disk must not keep a node down, so a file that cannot be replaced is
     * written over. Nothing that cannot be made again may be written so.
     */
    private static void refresh(Path file, byte[] bytes, String permissions, boolean durably) {
        try {
            replace(file, bytes, permissions, durably);
        } catch (ClusterException notReplaced) {
            try {
                InPlace.write(file, bytes);
            } catch (IOException e) {
                notReplaced.addSuppressed(e);
                throw notReplaced;
            }
        }
    }

    private static void replace(Path file, byte[] bytes, String permissions, boolean durably) {
        Path parent = file.resolveSibling(".");
        try {
            Files.createDirectories(parent.normalize());
            Path draft = Files.createTempFile(parent, ".", ".draft");
            try {
                Files.write(draft, bytes);
                Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(permissions));
                if (durably) {
                    Folders.sync(draft);
                }
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(draft);
            }
            if (durably) {
                Folders.sync(parent);
            }
        } catch (IOException e) {
            throw new ClusterException("cannot write " + file, e);
        }
    }

    private KeyFiles keyFiles(String name) {
        return new KeyFiles(dir.resolve("tls", name + ".pem"), dir.resolve("tls", name + ".key"));
    }
}
