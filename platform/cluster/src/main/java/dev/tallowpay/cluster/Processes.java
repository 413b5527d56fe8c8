package dev.tallowpay.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Launches and signals a folder's node processes, and keeps a pid file for each. A node has its folder as its working
 * directory, which is what tells it from the nodes of a folder that this one was copied from, pid files and all.
 */
final class Processes {
    /** Longer than a node allows itself for draining. */
    private static final Duration DRAIN_LIMIT = Duration.ofSeconds(40);

    private static final Duration KILL_LIMIT = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(10);
    private static final String SUFFIX = ".pid";

    /** Runs the rest of its command after a line of input, and exits if the input ends without one. */
    private static final List<String> GATE = List.of("sh", "-c", "read -r _ && exec \"$@\" </dev/null", "sh");

    private final Folder folder;

    Processes(Folder folder) {
        this.folder = folder;
    }

    OptionalLong pid(Slot slot) {
        return running(pidFile(slot)).stream().mapToLong(ProcessId::pid).findAny();
    }

    boolean anyRunning() {
        return !all().isEmpty();
    }

    /** Asks the kernel, and so finds nodes that have no pid file, or no slot in the topology. */
    private List<ProcessId> all() {
        return ProcessHandle.allProcesses()
                .flatMap(process -> ProcessId.of(process.pid()).stream())
                .filter(id -> NodeConfigs.startsANode(id.commandIn(folder.dir())))
                .toList();
    }

    /** The process becomes a node only once it has been recorded, so a command that is killed leaves none unknown. */
    void launch(Slot slot, ProcessBuilder command) {
        command.command(Stream.concat(GATE.stream(), command.command().stream()).toList())
                .directory(folder.dir().toFile())
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(folder.log(slot).toFile()))
                .redirectErrorStream(true);
        try {
            Files.write(folder.log(slot), new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            Privacy.close(folder.log(slot));
            Process process = command.start();
            try (OutputStream gate = process.getOutputStream()) {
                record(slot, process.pid());
                gate.write('\n');
            }
        } catch (IOException e) {
            throw new ClusterException("cannot launch " + slot.name(), e);
        }
    }

    void record(Slot slot, long pid) {
        ProcessId.of(pid).ifPresent(id -> folder.writeUnsynced(pidFile(slot), id.format()));
    }

    /** Waits for processes that someone has just killed, so that their slots are seen to be free. */
    void awaitDying(Collection<Slot> slots) {
        awaitExit(running(slots).stream().filter(ProcessId::dying).toList(), KILL_LIMIT);
    }

    void terminate(Collection<Slot> slots) {
        terminateEach(running(slots));
    }

    void terminateAll() {
        terminateEach(all());
    }

    /** The nodes that have none of these slots. */
    List<ProcessId> allBut(Collection<Slot> slots) {
        List<ProcessId> kept = running(slots);
        return all().stream().filter(id -> !kept.contains(id)).toList();
    }

    static void terminateAfter(List<ProcessId> targets, Duration grace) {
        awaitExit(targets, grace);
        terminateEach(targets);
    }

    private static void terminateEach(List<ProcessId> targets) {
        targets.forEach(target -> target.handle().ifPresent(ProcessHandle::destroy));
        if (!awaitExit(targets, DRAIN_LIMIT)) {
            killAll(targets);
        }
    }

    void kill(Collection<Slot> slots) {
        killAll(running(slots));
    }

    private static void killAll(List<ProcessId> targets) {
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

    private List<ProcessId> running(Collection<Slot> slots) {
        return slots.stream().flatMap(slot -> running(pidFile(slot)).stream()).toList();
    }

    private Optional<ProcessId> running(Path pidFile) {
        return folder.text(pidFile).flatMap(ProcessId::parse).filter(id -> !id.runsOutside(folder.dir()) && id.alive());
    }

    private Path pidFile(Slot slot) {
        return folder.run(slot.name() + SUFFIX);
    }
}
