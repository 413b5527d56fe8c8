package dev.tallowpay.cluster.agent;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Embedding;
import dev.tallowpay.cluster.Manifest;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.SavedView;
import dev.tallowpay.cluster.launch.Launching;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.standby.StandbyKeeper;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.node.control.AgentProcess;
import dev.tallowpay.node.control.ViewFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Speaks to the control group for each host that a folder plays. It keeps the folder's files current, and starts and stops
 * nodes as views say. One thread does all that waits for the folder or for a process.
 */
public final class Agent implements Embedding.RunningAgent {
    private static final System.Logger LOG = System.getLogger(Agent.class.getName());
    private static final Duration REST = Duration.ofMillis(250);

    private final Map<String, AgentProcess> hosts = new HashMap<>();
    private final AtomicReference<ClusterState> heard = new AtomicReference<>(ClusterState.getDefaultInstance());
    private final Thread thread = Thread.ofPlatform().name("agent").daemon().unstarted(this::run);
    private final Supervision supervision;
    private final StandbyKeeper standbys = new StandbyKeeper();
    private Cluster cluster;
    private ClusterState followed = ClusterState.getDefaultInstance();
    private volatile boolean closed;

    private Agent(Cluster cluster) {
        this.cluster = cluster;
        supervision = new Supervision(cluster);
    }

    static Agent start(Cluster cluster) {
        Agent agent = new Agent(cluster);
        agent.followHosts();
        agent.thread.start();
        return agent;
    }

    /** Starts the folder's agent, unless it runs or was stopped on purpose. */
    public static void ensure(Cluster cluster) {
        cluster.embedding()
                .ifPresentOrElse(
                        embedding -> embedding.startAgent(() -> start(cluster)),
                        () -> new Launching(cluster)
                                .launchUnlessHeld(daemon -> daemon.name().equals(ControlDaemon.AGENT)));
    }

    /** Returns once the folder's hosts have left the cluster, and their nodes have stopped. */
    void awaitEnd() throws InterruptedException {
        thread.join();
    }

    private void run() {
        while (!closed && !(hosts.isEmpty() && supervision.isIdle())) {
            ClusterState view = Objects.requireNonNull(heard.get());
            if (!view.equals(followed)) {
                attempt(() -> follow(view));
            }
            attempt(() -> supervision.work(cluster));
            attempt(() -> supervision.clearRefusedFolders(cluster));
            attempt(() -> standbys.work(cluster));
            LockSupport.parkNanos(REST.toNanos());
        }
    }

    /** What fails, as on a full disk, is tried again in the next round. */
    private void attempt(Runnable job) {
        try {
            job.run();
        } catch (ClusterException | InputException | UncheckedIOException e) {
            LOG.log(System.Logger.Level.WARNING, "{0}", e.getMessage());
        }
    }

    private void follow(ClusterState view) {
        cluster.learn(view);
        cluster.folder()
                .host()
                .filter(name -> !cluster.host().equals(Optional.of(name)))
                .ifPresent(renamed -> cluster = cluster.asHost(renamed));
        supervision.follow(cluster);
        followHosts();
        cluster.folder().view().keep(view);
        Manifest.write(cluster);
        followed = view;
    }

    private void followHosts() {
        Map<String, ControlDaemon> wanted = cluster.layout().agents().stream()
                .filter(cluster::isLocal)
                .collect(Collectors.toMap(agent -> agent.host().name(), agent -> agent));
        for (String name : Set.copyOf(hosts.keySet())) {
            if (!wanted.containsKey(name)) {
                Objects.requireNonNull(hosts.remove(name)).close();
            }
        }
        supervision.plays(wanted.size());
        wanted.forEach((name, agent) -> hosts.computeIfAbsent(name, _ -> speakFor(agent)));
    }

    private AgentProcess speakFor(ControlDaemon agent) {
        Host host = agent.host();
        Folder folder = cluster.folder();
        folder.whileLocked(() -> new Launching(cluster).handOutView(Stream.of(host)));
        try {
            return AgentProcess.start(
                    host.name(),
                    agent.linkPort(),
                    new InetSocketAddress(
                            agent.adminUrl().getHost(), agent.adminUrl().getPort()),
                    NodeConfigs.link(cluster, host.address(), folder.linkSecret()),
                    new ViewFolder(folder.view().dir()),
                    supervision.launcherFor(host.name()),
                    this::hear);
        } catch (IOException e) {
            throw new ClusterException("cannot start the agent of host " + host.name(), e);
        }
    }

    private void hear(ClusterState view) {
        heard.updateAndGet(known -> SavedView.supersedes(view, known) ? view : known);
        LockSupport.unpark(thread);
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        hosts.values().forEach(AgentProcess::close);
    }
}
