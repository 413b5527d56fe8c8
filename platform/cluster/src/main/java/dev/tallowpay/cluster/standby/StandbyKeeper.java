package dev.tallowpay.cluster.standby;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Manifest;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.process.Standbys;
import dev.tallowpay.cluster.topology.Resilience;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The agent's part: notices that its machine is busy, and replaces used or outdated standbys while there is idle CPU. */
public final class StandbyKeeper {
    private static final System.Logger LOG = System.getLogger(StandbyKeeper.class.getName());
    private static final Duration LOAD_PERIOD = Duration.ofSeconds(15);
    private static final Duration IDLE_PERIOD = Duration.ofSeconds(3);
    private static final Duration AFTER_FAILURE = Duration.ofMinutes(5);

    private final LoadMeter load = new LoadMeter();
    private CompletableFuture<Void> measuring = CompletableFuture.completedFuture(null);
    private long dueAt = System.nanoTime() + IDLE_PERIOD.toNanos();
    private long loadDueAt = System.nanoTime() + LOAD_PERIOD.toNanos();
    private long notBefore = System.nanoTime();
    private List<Long> lastPids = List.of();
    private Optional<IdleTime> lastIdle = Optional.empty();
    private boolean rehearsing;

    /** Call it often, from one thread. */
    public void work(Cluster cluster) {
        if (System.nanoTime() - dueAt < 0) {
            return;
        }
        dueAt = System.nanoTime() + IDLE_PERIOD.toNanos();
        if (new Demand(cluster).wantsStandbys() || !new Standbys(cluster.folder()).isEmpty()) {
            cluster.folder().whileLocked(() -> replace(cluster));
        } else if (cluster.topology().resilience().standbys() == Resilience.Standbys.AUTO
                && cluster.embedding().isEmpty()) {
            // A drill, in which the agent is embedded, states its load beforehand.
            measureLoad(cluster);
        }
    }

    /** On a thread of its own, since a frozen node is slow to give no answer. */
    private void measureLoad(Cluster cluster) {
        if (System.nanoTime() - loadDueAt >= 0 && measuring.isDone()) {
            loadDueAt = System.nanoTime() + LOAD_PERIOD.toNanos();
            measuring = CompletableFuture.runAsync(
                    () -> {
                        Map<Tier, Double> rates = load.read(cluster.localSlots());
                        new Demand(cluster).noteLoad(tier -> rates.getOrDefault(tier, 0.0));
                    },
                    Thread.ofPlatform().name("load").daemon()::start);
        }
    }

    private void replace(Cluster cluster) {
        Processes processes = new Processes(cluster.folder());
        // A supervisor wants a child of its own, so its nodes have no use for standbys.
        List<Long> pids = cluster.localSlots().stream()
                .flatMap(node -> processes.backgroundPid(node).stream().boxed())
                .toList();
        double idleCores = idleCores(pids);
        if (pids.isEmpty()) {
            return;
        }
        noteEnd(cluster);
        Rehearsals rehearsals = new Rehearsals(cluster);
        // A standby cannot run at a low priority, since it could not leave it again. So each needs an idle core.
        List<Slot> next = rehearsals.review().stream().limit((long) idleCores).toList();
        if (System.nanoTime() - notBefore >= 0 && rehearsals.begin(next, true)) {
            rehearsing = true;
        }
    }

    /** None if a node has come or gone since the last look: the CPU that it left idle is about to be needed. */
    private double idleCores(List<Long> pids) {
        Optional<IdleTime> before = lastIdle.filter(_ -> pids.equals(lastPids));
        lastPids = pids;
        lastIdle = pids.stream().findFirst().flatMap(IdleTime::of);
        return Math.max(0, lastIdle.flatMap(now -> before.map(now::coresSince)).orElse(0.0));
    }

    private void noteEnd(Cluster cluster) {
        Standbys standbys = new Standbys(cluster.folder());
        if (rehearsing && standbys.rehearsalPid().isEmpty()) {
            rehearsing = false;
            Manifest.write(cluster);
            if (standbys.rehearsalHasFailed()) {
                notBefore = System.nanoTime() + AFTER_FAILURE.toNanos();
                LOG.log(System.Logger.Level.WARNING, "a rehearsal failed; see logs/rehearsal.log");
            }
        }
    }
}
