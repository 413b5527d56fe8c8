package dev.tallowpay.cluster.host;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.launch.Launching;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.OwnHosts;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.process.StopMarks;
import dev.tallowpay.cluster.remote.LastUploads;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.control.admin.NoAnswerException;
import dev.tallowpay.node.Launcher;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * The main process of a container, which is one host. It joins if its volume is empty, starts the host's processes and keeps
 * them running, and drains them on SIGTERM. It waits out whatever an operator or another host can put right.
 */
public final class HostProcess {
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration REVIVE_EVERY = Duration.ofSeconds(5);
    private static final Duration LAST_LINES_LIMIT = Duration.ofSeconds(5);
    private static final int EXIT_DRAINED = 143;

    private final System.Logger log;
    private final Folder folder;
    private final String name;
    private volatile boolean started;
    private volatile boolean placed;
    private volatile boolean stopping;

    public HostProcess(Folder folder, String name) {
        Launcher.prepare("host-" + name);
        log = System.getLogger(HostProcess.class.getName());
        this.folder = folder;
        this.name = name;
    }

    /**
     * Never returns, unless it throws.
     *
     * @param address where other hosts join through this one. Probes are answered on the next port
     */
    public void run(SecretsFolder secrets, InetSocketAddress address, List<InetSocketAddress> join) throws IOException {
        secrets.lendTo(folder);
        // The ports are bound first, so that a second process for the same host ends before it can stop any node.
        JoinPort port = new JoinPort(folder, address);
        new ProbePort(folder, () -> started && placed && !stopping)
                .open(new InetSocketAddress(address.getAddress(), address.getPort() + 1));
        LogRelay logs = new LogRelay(folder, System.out);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(logs), "drain"));
        // It blocks for as long as nobody reads the output.
        Thread.ofPlatform().name("relay").daemon().start(() -> repeat(POLL, logs::copy));
        Thread.ofPlatform()
                .name("upkeep")
                .daemon()
                .start(() -> repeat(POLL, () -> folder.view().orPlan().ifPresent(port::offer)));

        await(() -> folder.initialised() ? Optional.empty() : join(secrets, new Joining(folder, port, join)));
        Cluster cluster = Cluster.open(folder.dir()).asHost(name);
        await(() -> launch(cluster));
        repeat(POLL, () -> supervise(cluster));
    }

    /** The link key may be put right while it waits. */
    private Optional<String> join(SecretsFolder secrets, Joining joining) {
        secrets.lendTo(folder);
        return joining.attempt();
    }

    private Optional<String> launch(Cluster cluster) {
        new Neighbours(cluster).catchUp();
        Optional<String> address =
                cluster.localAgent().map(agent -> agent.host().address());
        if (address.isEmpty()) {
            return Optional.of("the cluster has no host %s; add it with 'apply' on any host".formatted(name));
        }
        if (!OwnHosts.canListenOn(address.get())) {
            return Optional.of(address.get() + " does not lead to this machine yet");
        }
        new Startup(cluster, note -> log.log(Level.INFO, "{0}", note)).start(wanted(cluster));
        return Optional.empty();
    }

    /** A host stays ready once it has been, or trouble in the store would take the gateways from their balancer. */
    private void supervise(Cluster cluster) {
        cluster.reload();
        List<Daemon> wanted = wanted(cluster);
        placed = cluster.localAgent().isPresent();
        if (!started
                && !awaitsGateway(cluster)
                && wanted.stream()
                        .allMatch(daemon -> AdminClient.get(daemon, "/readyz").isPresent())) {
            started = true;
            log.log(Level.INFO, "ready");
        }
        List<Integer> exited = wanted.stream()
                .filter(daemon -> NodeConfigs.wasLaunched(folder, daemon) && !new StopMarks(folder).has(daemon))
                .filter(daemon -> cluster.pid(daemon).isEmpty())
                .map(Daemon::id)
                .toList();
        if (!exited.isEmpty()) {
            new Neighbours(cluster).catchUp();
            new Launching(cluster)
                    .launchUnlessHeld(daemon -> !stopping && exited.contains(daemon.id()))
                    .forEach(daemon -> log.log(Level.WARNING, "{0} had exited, and is started again", daemon.name()));
        }
        if (started || !exited.isEmpty()) {
            LockSupport.parkNanos(REVIVE_EVERY.minus(POLL).toNanos());
        }
    }

    /** A new host gets its nodes only after it has joined, and must be sent no traffic before. */
    private static boolean awaitsGateway(Cluster cluster) {
        return cluster.view().getApplying()
                && cluster.localAgent()
                        .filter(agent -> agent.host().tiers().contains(Tier.GATEWAY))
                        .isPresent()
                && cluster.localSlots().stream().noneMatch(slot -> slot.tier() == Tier.GATEWAY);
    }

    private static List<Daemon> wanted(Cluster cluster) {
        return cluster.localDaemons().stream()
                .filter(daemon -> !(daemon instanceof Slot slot) || slot.startsWithCluster())
                .toList();
    }

    private void repeat(Duration pause, Runnable job) {
        while (true) {
            await(() -> {
                job.run();
                return Optional.empty();
            });
            LockSupport.parkNanos(pause.toNanos());
        }
    }

    /** Tries until nothing is in the way, and logs each obstacle once. */
    private void await(Supplier<Optional<String>> step) {
        Optional<String> logged = Optional.empty();
        for (Optional<String> obstacle = attempt(step); obstacle.isPresent(); obstacle = attempt(step)) {
            if (!obstacle.equals(logged)) {
                log.log(Level.WARNING, "waiting: {0}", obstacle.get());
                logged = obstacle;
            }
            LockSupport.parkNanos(2 * POLL.toNanos());
        }
    }

    private static Optional<String> attempt(Supplier<Optional<String>> step) {
        try {
            return step.get();
        } catch (ClusterException | InputException | NoAnswerException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** It ends with the folder's lock held, so that a start which is still under way launches nothing more. */
    private void stop(LogRelay logs) {
        stopping = true;
        if (folder.initialised()) {
            new LastUploads(Cluster.open(folder.dir()).asHost(name)).awaitAndStopAll();
        }
        folder.whileLocked(() -> {
            new Processes(folder).terminateAll();
            CompletableFuture.runAsync(logs::copy, Thread.ofPlatform().name("relay")::start)
                    .completeOnTimeout(null, LAST_LINES_LIMIT.toSeconds(), TimeUnit.SECONDS)
                    .join();
            Launcher.halt(EXIT_DRAINED);
        });
    }
}
