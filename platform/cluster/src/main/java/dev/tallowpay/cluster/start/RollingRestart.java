package dev.tallowpay.cluster.start;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.cluster.remote.Departure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Replaces this machine's processes one at a time, and stops a replica only while all the others of its group are ready. */
public record RollingRestart(Cluster cluster, Consumer<String> notes) {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int LOOKS_AT_PEERS = 20;
    private static final Duration START_LIMIT = Duration.ofMinutes(3);

    /** Longer than callers take to dial a node that is back, so that they have it before they lose the next. */
    private static final Duration SETTLING = Duration.ofMillis(1200);

    /** The agent goes first, since it launches nodes with its own release, and gateways last. Returns how many there were. */
    public int run() {
        Optional<String> interrupted = cluster.folder().text(inProgress());
        List<Daemon> daemons = cluster.localDaemons().reversed().stream()
                .filter(daemon -> cluster.pid(daemon).isPresent() || interrupted.equals(Optional.of(daemon.name())))
                .sorted(Comparator.comparing(daemon -> !interrupted.equals(Optional.of(daemon.name()))))
                .toList();
        if (daemons.isEmpty()) {
            throw new InputException("nothing of " + cluster.dir() + " is running; start it with 'up'");
        }

        daemons.forEach(this::restart);
        return daemons.size();
    }

    private void requireNoChange() {
        cluster.reload();
        if (cluster.layout().allSlots().stream().anyMatch(cluster.layout()::isArriving)) {
            throw new ClusterException("a change or a repair is under way; run this again once 'status' shows none");
        }
    }

    private void restart(Daemon daemon) {
        if (cluster.pid(daemon).isPresent()) {
            requireNoChange();
            requirePeers(daemon);
            requireMajority(daemon);
        }
        notes.accept("Restarting " + daemon.name() + "...");
        cluster.folder().write(inProgress(), daemon.name());
        cluster.stop(List.of(daemon));
        new Startup(cluster).start(List.of(daemon));
        long deadline = System.nanoTime() + START_LIMIT.toNanos();
        while (!notReady(List.of(daemon)).isEmpty()) {
            Readiness.requireRunning(cluster, List.of(daemon));
            pauseOrFail(
                    System.nanoTime() - deadline > 0,
                    daemon.name() + " is not ready after 3 minutes. Run this again once 'status' shows that it is");
        }
        cluster.folder().delete(inProgress());
        if (daemon instanceof Slot) {
            LockSupport.parkNanos(SETTLING.toNanos());
        }
    }

    private void requirePeers(Daemon daemon) {
        List<? extends Daemon> peers = groupOf(daemon).stream()
                .filter(peer -> peer.id() != daemon.id())
                .toList();
        int looks = 0;
        for (List<String> missing = notReady(peers); !missing.isEmpty(); missing = notReady(peers)) {
            pauseOrFail(
                    ++looks == LOOKS_AT_PEERS,
                    "%s was left running, since its group lacks %s. Start or replace that, and run this again"
                            .formatted(daemon.name(), String.join(" and ", missing)));
        }
    }

    private void requireMajority(Daemon daemon) {
        if (daemon instanceof Slot slot
                && slot.isReplica()
                && !new Departure(cluster, List.of(slot)).claim().isEmpty()) {
            throw new ClusterException(
                    "%s was left running, since its group would not commit without it. Run this again once 'status' shows no disk failing, and no replica unheard or leaving"
                            .formatted(slot.name()));
        }
    }

    private List<? extends Daemon> groupOf(Daemon daemon) {
        return switch (daemon) {
            case ControlDaemon control ->
                control.isAgent() ? List.of() : cluster.layout().members();
            case Slot slot ->
                cluster.slots().stream()
                        .filter(other -> other.isReplica() && other.group() == slot.group())
                        .toList();
        };
    }

    private List<String> notReady(List<? extends Daemon> daemons) {
        Consoles consoles = new Consoles(cluster);
        return daemons.stream()
                .filter(daemon -> !isReady(consoles, daemon))
                .map(Daemon::name)
                .toList();
    }

    private static boolean isReady(Consoles consoles, Daemon daemon) {
        try {
            return consoles.ask(daemon, Duration.ofSeconds(2), "status")
                    .path("state")
                    .asText()
                    .equals("ready");
        } catch (IOException silent) {
            return false;
        }
    }

    private static void pauseOrFail(boolean overdue, String failure) {
        if (overdue) {
            throw new ClusterException(failure);
        }
        LockSupport.parkNanos(POLL.toNanos());
    }

    /** Names the process that a killed command may have left stopped, which would otherwise pass for stopped on purpose. */
    private Path inProgress() {
        return cluster.folder().run("restarting");
    }
}
