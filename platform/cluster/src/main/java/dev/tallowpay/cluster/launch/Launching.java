package dev.tallowpay.cluster.launch;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Manifest;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Privacy;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Launch;
import dev.tallowpay.cluster.process.MainClasses;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.process.Standbys;
import dev.tallowpay.cluster.process.Standbys.Standby;
import dev.tallowpay.cluster.process.StopMarks;
import dev.tallowpay.cluster.remote.Copies;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.files.Folders;
import dev.tallowpay.node.control.ViewFolder;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Launches this machine's processes. Commands and the agent all come here, and take turns by the folder's lock. */
public final class Launching {
    private final Cluster cluster;
    private final Folder folder;
    private final Processes processes;
    private final StopMarks stopMarks;
    private final Standbys standbys;

    public Launching(Cluster cluster) {
        this.cluster = cluster;
        folder = cluster.folder();
        processes = new Processes(folder);
        stopMarks = new StopMarks(folder);
        standbys = new Standbys(folder);
    }

    /** Launches those that are chosen and not running, and returns them. */
    public List<Daemon> launch(Predicate<Daemon> chosen) {
        return folder.locked(() -> {
            List<Daemon> stopped = stopped(chosen);
            if (!stopped.isEmpty()) {
                JvmCommand command = prepare(stopped);
                Map<Slot, Standby> matches = matchStandbys(stopped, command);
                matches.forEach((slot, standby) -> standbys.handOver(standby, slot));
                stopped.parallelStream()
                        .filter(daemon -> !matches.containsKey(daemon))
                        .forEach(daemon -> processes.launch(daemon, command.of(daemon, launchOf(daemon))));
            }
            Manifest.write(cluster);
            return stopped;
        });
    }

    /** The same, but for those that were stopped on purpose. */
    public List<Daemon> launchUnlessHeld(Predicate<Daemon> chosen) {
        return launch(chosen.and(daemon -> !stopMarks.has(daemon)));
    }

    /** Those of these whose places standbys would take now. */
    public Set<Slot> withStandbys(List<Daemon> daemons) {
        return matchStandbys(daemons, new JvmCommand(cluster)).keySet();
    }

    private Map<Slot, Standby> matchStandbys(List<Daemon> daemons, JvmCommand command) {
        List<Standby> available = new ArrayList<>(standbys.available());
        Map<Slot, Standby> matches = new HashMap<>();
        for (Daemon daemon : daemons) {
            if (daemon instanceof Slot slot && !available.isEmpty()) {
                Standbys.take(available, command.fingerprint(slot, launchOf(slot)))
                        .ifPresent(standby -> matches.put(slot, standby));
            }
        }
        return matches;
    }

    /** Replaces this process with the named one, and so never returns. */
    public void become(Daemon wanted) {
        String name = wanted.name();
        // The lock is given up first, or the node would inherit it.
        Foreground.become(folder.locked(() -> {
            if (wanted instanceof ControlDaemon) {
                // Another command may have started it, and now it has a supervisor.
                processes.kill(List.of(wanted));
            }
            Daemon daemon = stopped(other -> other.name().equals(name)).stream()
                    .findFirst()
                    .orElseThrow(() -> new InputException(name + " is running already"));
            JvmCommand command = prepare(List.of(daemon));
            Foreground.enter(folder.dir());
            processes.record(daemon, ProcessHandle.current().pid());
            Manifest.write(cluster);
            return command.of(daemon, launchOf(daemon).attached());
        }));
    }

    /** For a seat's new holder that has found data of another history. */
    public void restartEmpty(Slot store) {
        folder.whileLocked(() -> {
            processes.kill(List.of(store));
            LeftData.moveAside(folder, store);
            launch(daemon -> daemon.id() == store.id());
        });
    }

    /** Gives these hosts' caches the folder's view. Their agents and nodes start from there. */
    public void handOutView(Stream<Host> hosts) {
        ViewFolder views = new ViewFolder(folder.view().dir());
        hosts.map(Host::name).distinct().forEach(host -> {
            try {
                new ViewCache(views.host(host)).install(cluster.view());
            } catch (IOException e) {
                throw new ClusterException("cannot use a cached view; delete it, and run this again", e);
            }
        });
    }

    private Launch launchOf(Daemon daemon) {
        return switch (daemon) {
            case Slot slot -> cluster.launchOf(slot);
            case ControlDaemon control ->
                cluster.launchOf(cluster.slots().getFirst())
                        .forMain(control.isAgent() ? MainClasses.AGENT : MainClasses.NODE);
        };
    }

    private List<Daemon> stopped(Predicate<Daemon> chosen) {
        folder.requireNoRestore();
        cluster.reload();
        List<Daemon> wanted = cluster.localDaemons().stream().filter(chosen).toList();
        wanted.forEach(stopMarks::remove);
        processes.awaitDying(wanted);
        List<Daemon> stopped = new ArrayList<>(wanted.stream()
                .filter(daemon -> processes.pid(daemon).isEmpty())
                .toList());
        if (!stopped.isEmpty()) {
            Copies.requireOwnPorts(cluster);
        }
        for (Daemon hidden : Copies.filled(folder, stopped)) {
            if (hidden instanceof Slot) {
                throw new InputException(
                        hidden.name() + " is running already, in a process that cannot be seen from here");
            }
            stopped.remove(hidden);
        }
        return stopped;
    }

    private JvmCommand prepare(List<Daemon> starting) {
        Secrets.read(folder, folder.linkSecret());
        Privacy.enforce(folder);
        if (!processes.anyRunning()) {
            sync();
        }
        handOutView(starting.stream().map(Daemon::host));
        for (Daemon daemon : starting) {
            if (daemon instanceof Slot slot && slot.tier() == Tier.STORE) {
                endPredecessors(slot);
                LeftData.setAside(cluster, slot);
            }
            NodeConfigs.write(cluster, daemon);
        }
        return new JvmCommand(cluster);
    }

    /** A replica that has been declared lost must let go of its folder. */
    private void endPredecessors(Slot store) {
        cluster.view().getNodesList().stream()
                .filter(node ->
                        node.getStage() == Node.Stage.LOST && node.getFolder().equals(store.folder()))
                .forEach(node -> processes.kill(node.getId()));
    }

    /** The folder may have just been copied here, and a replica whose keys a power cut takes away cannot come back. */
    private void sync() {
        try {
            for (Path dir : Stream.of("tls", "view", ".")
                    .map(folder.dir()::resolve)
                    .filter(Files::exists)
                    .toList()) {
                for (Path file : folder.list(dir, "*").stream()
                        .filter(Launching::isLasting)
                        .toList()) {
                    Folders.sync(file);
                }
                Folders.sync(dir);
            }
        } catch (IOException e) {
            throw new ClusterException("cannot sync " + folder.dir(), e);
        }
    }

    /** Another command's draft may be gone in a moment, and no node depends on a file that its user cannot read. */
    private static boolean isLasting(Path file) {
        return Files.isRegularFile(file)
                && Files.isReadable(file)
                && !file.toString().endsWith(".draft");
    }
}
