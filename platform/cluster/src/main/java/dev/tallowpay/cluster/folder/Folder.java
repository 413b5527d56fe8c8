package dev.tallowpay.cluster.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.node.config.WrappingKey;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The files of a cluster's folder: where each is, and how it is written. */
public record Folder(Path dir) {
    /** File locks belong to the process, so its threads must take turns before they ask for one. */
    private static final Object THREADS = new Object();

    private static final int LOG_LINES_SHOWN = 2;
    private static final String OWNER_ONLY = "rw-------";
    private static final String WORLD_READABLE = "rw-r--r--";

    public Folder {
        dir = dir.toAbsolutePath().normalize();
    }

    public TopologyFiles topologies() {
        return new TopologyFiles(this);
    }

    public SavedView view() {
        return new SavedView(this);
    }

    public Path manifest() {
        return dir.resolve("cluster.json");
    }

    public Path scrapeTargets() {
        return dir.resolve("prometheus-targets.json");
    }

    public Path tokenKey() {
        return dir.resolve("token.key");
    }

    public Path linkSecret() {
        return dir.resolve("link.key");
    }

    public Path wrappingKey() {
        return WrappingKey.beside(linkSecret());
    }

    /** Exists from the acceptance of a loss until its booking. Without it, a difference in the books has no known cause. */
    public Path unbookedLoss() {
        return dir.resolve("unbooked-loss");
    }

    /** Exists while a restore has not finished. */
    public Path restoring() {
        return dir.resolve("restoring");
    }

    /** Until a restore has finished, the folder may lack its topology, and must not be given another. */
    public void requireNoRestore() {
        if (Files.exists(restoring())) {
            throw new InputException("the restore into " + dir() + " has not finished; run it again");
        }
    }

    public Path clusterId() {
        return dir.resolve("cluster.id");
    }

    public KeyFiles authority() {
        return keyFiles("ca");
    }

    public KeyFiles linkIdentity() {
        return keyFiles("node");
    }

    /** Where a restore puts a backup's copy of the user's own certificate. */
    public KeyFiles keptCertificate() {
        return new KeyFiles(dir.resolve("tls", "own-gateway.pem"), dir.resolve("tls", "own-gateway.key"));
    }

    public KeyFiles gatewayIdentity(Topology topology) {
        return Objects.requireNonNullElse(topology.gatewayCertificate(), keyFiles("gateway"));
    }

    public Path dataDir(Slot slot) {
        return dir.resolve(slot.folder());
    }

    public Path log(Daemon daemon) {
        return dir.resolve("logs", daemon.name() + ".log");
    }

    /** The end of a log, for a message about its process's exit. */
    public String logTail(Daemon daemon) {
        try {
            List<String> lines = Files.readAllLines(log(daemon));
            return log(daemon) + " ends:\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
        } catch (IOException e) {
            return "Its log cannot be read: " + e;
        }
    }

    /** What belongs to one machine and can be made again: pids and the nodes' configuration. */
    public Path run(String name) {
        return dir.resolve("run", name);
    }

    /** A file of one process. Its name has the id, since a node and its successor may run side by side. */
    public Path run(Daemon daemon, String suffix) {
        return run(daemon.name() + "." + daemon.id() + suffix);
    }

    public boolean initialised() {
        return topologies().exist();
    }

    /** Whether there is any trace of a node of the four tiers. An empty data folder may be a missing mount, so logs count too. */
    public boolean hasRunNodes() {
        return Files.exists(dir.resolve("seats"))
                || Stream.of("logs", "run")
                        .flatMap(name -> list(dir.resolve(name), "{gateway,pricing,ledger,store}-*").stream())
                        .findAny()
                        .isPresent()
                || list(dir, "store-*").stream()
                        .anyMatch(data -> Files.exists(data.resolve("log")) || Files.exists(data.resolve("state")));
    }

    /** The entries that match, if there is such a folder. */
    public List<Path> list(Path parent, String glob) {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(parent, glob)) {
            List<Path> found = new ArrayList<>();
            entries.forEach(found::add);
            return found;
        } catch (NoSuchFileException none) {
            return List.of();
        } catch (IOException e) {
            throw new ClusterException("cannot read " + parent, e);
        }
    }

    /** The host that this machine last started nodes as. */
    public Optional<String> host() {
        return text(run("host"));
    }

    public void setHost(String name) {
        if (!host().equals(Optional.of(name))) {
            write(run("host"), name + "\n");
        }
    }

    public void whileLocked(Runnable action) {
        locked(() -> {
            action.run();
            return this;
        });
    }

    /** Runs the action while no other thread or command changes this folder. The action may lock it again, but no other. */
    public <T> T locked(Supplier<T> action) {
        if (Thread.holdsLock(THREADS)) {
            return action.get();
        }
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

    public byte[] read(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new ClusterException("cannot read " + file, e);
        }
    }

    public Optional<String> text(Path file) {
        try {
            return Files.exists(file)
                    ? Optional.of(new String(Files.readAllBytes(file), UTF_8).strip())
                            .filter(text -> !text.isEmpty())
                    : Optional.empty();
        } catch (NoSuchFileException goneMeanwhile) {
            return Optional.empty();
        } catch (IOException e) {
            throw new ClusterException("cannot read " + file, e);
        }
    }

    /** Replaces a file in one step that outlasts a power cut. Only its owner can read it. */
    public void write(Path file, String text) {
        write(file, text.getBytes(UTF_8));
    }

    public void write(Path file, byte[] bytes) {
        replace(file, bytes, OWNER_ONLY, true);
    }

    public void delete(Path file) {
        try {
            if (Files.exists(file)) {
                Folders.delete(file);
                Folders.sync(file.resolveSibling("."));
            }
        } catch (IOException e) {
            throw new ClusterException("cannot delete " + file, e);
        }
    }

    public void rename(Path from, Path to) {
        try {
            Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
            Folders.sync(dir);
        } catch (IOException e) {
            throw new ClusterException("cannot write " + to, e);
        }
    }

    /** The same for a file that holds no secret and that other users' programs, such as Prometheus, read. See {@link #refresh}. */
    public void publish(Path file, String text) {
        refresh(file, text.getBytes(UTF_8), WORLD_READABLE, true);
    }

    /**
     * As {@link #write}, but a power cut may leave it empty: for what is written at each launch of a node, and ends
     * with it. See {@link #refresh}.
     */
    public void writeUnsynced(Path file, String text) {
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
