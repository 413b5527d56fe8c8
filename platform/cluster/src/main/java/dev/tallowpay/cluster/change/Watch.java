package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Manifest;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.agent.Agent;
import dev.tallowpay.cluster.certificates.Certificates;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.launch.Launching;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.process.StopMarks;
import dev.tallowpay.cluster.remote.Advice;
import dev.tallowpay.cluster.remote.Census;
import dev.tallowpay.cluster.remote.ControlSession;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.control.admin.Admin;
import dev.tallowpay.control.plan.Progress;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Follows a change that the control group makes, and says what it waits for. The change does not depend on it. */
final class Watch implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration LEADER_LIMIT = Duration.ofSeconds(15);
    private static final Duration STANDSTILL = Duration.ofMinutes(3);
    private static final int MOST_RELAUNCHES = 3;
    private static final int LINES_SHOWN = 6;

    private final Cluster cluster;
    private final Consumer<String> progress;
    private final ControlSession session;
    private final Map<Integer, Integer> relaunches = new HashMap<>();
    private List<String> shown = List.of();

    Watch(Cluster cluster, Consumer<String> progress) {
        if (!new Neighbours(cluster).requireFit()) {
            throw new InputException(
                    "no node of " + cluster.dir() + " answers; this changes a running cluster, so run 'up' first");
        }
        this.cluster = cluster;
        this.progress = progress;
        session = new ControlSession(cluster);
    }

    ControlSession session() {
        return session;
    }

    Response requireLeader() {
        return session.status(LEADER_LIMIT)
                .orElseThrow(
                        () -> new InputException("nothing has been changed. " + new Advice(cluster).onControlGroup()));
    }

    /** Returns once the request has ended, and the folder has its result. */
    void run(Function<Admin, CompletableFuture<ClusterState>> request) {
        run(request, _ -> false);
    }

    /** The same, or as soon as the leader's answer is enough. */
    void run(Function<Admin, CompletableFuture<ClusterState>> request, Predicate<Response> enough) {
        CompletableFuture<ClusterState> result = session.admin(request);
        long version = 0;
        long changedAt = System.nanoTime();
        while (!result.isDone() && !enough.test(session.latest())) {
            LockSupport.parkNanos(POLL.toNanos());
            if (Thread.currentThread().isInterrupted()) {
                throw new ClusterException("interrupted");
            }
            // The agent may have heard of a new link key that no answer could bring any more.
            cluster.reload();
            Response status = session.latest();
            cluster.learn(status.getState());
            if (cluster.view().getVersion() != version) {
                version = cluster.view().getVersion();
                changedAt = System.nanoTime();
                joinIfNew();
            } else if (System.nanoTime() - changedAt > STANDSTILL.toNanos()) {
                requireCopying();
                changedAt = System.nanoTime();
            }
            report(status);
            relaunchArrivals();
        }
        cluster.learn(session.latest().getState());
        if (result.isDone()) {
            ControlSession.resultOf(result);
        }
        Manifest.write(cluster);
    }

    /** A folder that has neither a host's name nor nodes is only used for commands. */
    private void joinIfNew() {
        if ((cluster.host().isPresent() || cluster.folder().hasRunNodes())
                && cluster.layout().agents().stream().anyMatch(cluster::isLocal)
                && !cluster.agentRuns()) {
            cluster.host().ifPresent(cluster.folder()::setHost);
            if (cluster.topology().tls()) {
                cluster.folder().whileLocked(() -> Certificates.provide(cluster.folder(), cluster.topology()));
            }
            Agent.ensure(cluster);
        }
    }

    private void report(Response status) {
        List<String> outstanding = status.hasState() ? Progress.outstanding(status) : List.of();
        if (!outstanding.isEmpty() && !outstanding.equals(shown)) {
            progress.accept(
                    "Waiting: " + outstanding.stream().limit(LINES_SHOWN).collect(Collectors.joining("; "))
                            + (outstanding.size() > LINES_SHOWN ? "; and more" : ""));
        }
        shown = outstanding;
    }

    private void requireCopying() {
        if (!new Census(cluster).copying()) {
            throw new ClusterException(
                    "nothing has happened for %s minutes%s. The change goes on by itself once it can; 'status' says what is missing, and this command follows it again"
                            .formatted(STANDSTILL.toMinutes(), shown.isEmpty() ? "" : ": " + String.join("; ", shown)));
        }
    }

    /** The agent starts a new node once. While somebody watches, it gets a few more tries, and its failure is reported. */
    private void relaunchArrivals() {
        Folder folder = cluster.folder();
        for (Daemon node : cluster.localDaemons()) {
            if (cluster.layout().isArriving(node)
                    && NodeConfigs.wasLaunched(folder, node)
                    && !new StopMarks(folder).has(node)
                    && folder.locked(() -> cluster.pid(node)).isEmpty()) {
                if (relaunches.merge(node.id(), 1, Integer::sum) > MOST_RELAUNCHES) {
                    throw new ClusterException(node.name() + " keeps exiting. " + folder.logTail(node));
                }
                new Launching(cluster).launchUnlessHeld(daemon -> daemon.id() == node.id());
            }
        }
    }

    @Override
    public void close() {
        session.close();
    }
}
