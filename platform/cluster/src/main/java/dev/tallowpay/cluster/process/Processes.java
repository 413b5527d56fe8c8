package dev.tallowpay.cluster.process;

import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.Privacy;
import dev.tallowpay.cluster.layout.Daemon;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Launches and signals a folder's node processes, and keeps a pid file for each. A node has its folder as its working
 * directory, which is what tells it from the nodes of a folder that this one was copied from, pid files and all.
 */
public final class Processes {
    /** Longer than a node allows itself for draining. */
    private static final Duration DRAIN_LIMIT = Duration.ofSeconds(40);

    private static final Duration KILL_LIMIT = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(10);
    private static final String SUFFIX = ".pid";

    /** Runs the rest of its command after a line of input, and exits if the input ends without one. */
    private static final List<String> GATE = List.of("sh", "-c", "read -r _ && exec \"$@\" </dev/null", "sh");

    private final Folder folder;

    public Processes(Folder folder) {
        this.folder = folder;
    }

    public OptionalLong pid(Daemon daemon) {
        return running(pidFile(daemon)).stream().mapToLong(ProcessId::pid).findAny();
    }

    /** The same, unless it runs in the foreground of a supervisor, which then has its output. */
    public OptionalLong backgroundPid(Daemon daemon) {
        return running(pidFile(daemon)).filter(id -> id.writesInto(folder.dir().resolve("logs"))).stream()
                .mapToLong(ProcessId::pid)
                .findAny();
    }

    /** The ids of the nodes that run, whether or not the view still has them. */
    public Set<Integer> runningIds() {
        return folder.list(folder.run(""), "*-*.*" + SUFFIX).stream()
                .filter(file -> running(file).isPresent())
                .map(file -> Integer.parseInt(String.valueOf(file.getFileName()).split("\\.", -1)[1]))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** A node that has been removed may well have begun to drain by itself. */
    public void terminate(int id) {
        terminateEach(running(id));
    }

    public void kill(int id) {
        killAll(running(id));
    }

    public void killAll() {
        killAll(allAndRecorded());
    }

    private List<ProcessId> running(int id) {
        return folder.list(folder.run(""), "*." + id + SUFFIX).stream()
                .flatMap(file -> running(file).stream())
                .toList();
    }

    /** Standbys do not count, since they hold no port and no data. */
    public boolean anyRunning() {
        return !new Standbys(folder).processIds().containsAll(all());
    }

    /** Asks the kernel, and so finds nodes that have no pid file, or no slot in the topology. */
    private List<ProcessId> all() {
        return ProcessHandle.allProcesses()
                .flatMap(process -> ProcessId.of(process.pid()).stream())
                .filter(id -> startsANode(id.commandIn(folder.dir())))
                .toList();
    }

    /** One that has just been launched goes through several programs, and shows no command line between two of them. */
    private List<ProcessId> allAndRecorded() {
        Stream<ProcessId> recorded =
                folder.list(folder.run(""), "*" + SUFFIX).stream().flatMap(file -> running(file).stream());
        return Stream.of(all().stream(), recorded, new Standbys(folder).processIds().stream())
                .flatMap(ids -> ids)
                .distinct()
                .toList();
    }

    public void launch(Daemon daemon, ProcessBuilder command) {
        launch(daemon.name(), command, folder.log(daemon), pidFile(daemon));
    }

    /** The process runs its command only once it has been recorded, so a command that is killed leaves none unknown. */
    public void launch(String name, ProcessBuilder command, Path log, Path pidFile) {
        command.command(Stream.concat(GATE.stream(), command.command().stream()).toList())
                .directory(folder.dir().toFile())
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .redirectErrorStream(true);
        try {
            createLog(log);
            Process process = command.start();
            try (OutputStream gate = process.getOutputStream()) {
                record(pidFile, process.pid());
                gate.write('\n');
            }
        } catch (IOException e) {
            throw new ClusterException("cannot launch " + name, e);
        }
    }

    /** Makes the process of that pid file this node's. */
    void adopt(Daemon daemon, Path pidFile) {
        try {
            createLog(folder.log(daemon));
            Files.move(pidFile, pidFile(daemon), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new ClusterException("cannot launch " + daemon.name(), e);
        }
    }

    private static void createLog(Path log) throws IOException {
        Files.write(log, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        Privacy.close(log);
    }

    public void record(Daemon daemon, long pid) {
        record(pidFile(daemon), pid);
    }

    private void record(Path pidFile, long pid) {
        ProcessId.of(pid).ifPresent(id -> folder.writeUnsynced(pidFile, id.format()));
    }

    /** Waits for processes that someone has just killed, so that their slots are seen to be free. */
    public void awaitDying(Collection<? extends Daemon> daemons) {
        awaitExit(running(daemons).stream().filter(ProcessId::dying).toList(), KILL_LIMIT);
    }

    public void terminate(Collection<? extends Daemon> daemons) {
        terminateEach(running(daemons));
    }

    public void terminateAll() {
        terminateEach(allAndRecorded());
    }

    private static void terminateEach(List<ProcessId> targets) {
        targets.forEach(target -> target.handle().ifPresent(ProcessHandle::destroy));
        if (!awaitExit(targets, DRAIN_LIMIT)) {
            killAll(targets);
        }
    }

    public void kill(Collection<? extends Daemon> daemons) {
        killAll(running(daemons));
    }

    static void killAll(List<ProcessId> targets) {
        targets.forEach(target -> target.handle().ifPresent(ProcessHandle::destroyForcibly));
        if (!awaitExit(targets, KILL_LIMIT)) {
            throw new ClusterException("these processes could not be killed: "
                    + targets.stream()
                            .filter(ProcessId::alive)
                            .map(ProcessId::pid)
                            .toList());
        }
    }

    private static boolean awaitExit(List<ProcessId> targets, Duration limit) {
        long deadline = System.nanoTime() + limit.toNanos();
        for (ProcessId target : targets) {
            while (target.alive()) {
                if (System.nanoTime() - deadline > 0) {
                    return false;
                }
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
        return true;
    }

    private List<ProcessId> running(Collection<? extends Daemon> daemons) {
        return daemons.stream()
                .flatMap(daemon -> running(pidFile(daemon)).stream())
                .toList();
    }

    Optional<ProcessId> running(Path pidFile) {
        return folder.text(pidFile).flatMap(ProcessId::parse).filter(id -> !id.runsOutside(folder.dir()) && id.alive());
    }

    private Path pidFile(Daemon daemon) {
        return folder.run(daemon, SUFFIX);
    }

    /** Whether this is the command line of a node, of this release or an earlier, of an agent, or of a standby, which may be a node by now. */
    private static boolean startsANode(List<String> command) {
        return command.contains("-cp")
                && command.getLast().matches("(?s).*/run/([a-z]+[-.][0-9.]+\\.properties|standbys/[^/]+)");
    }
}
