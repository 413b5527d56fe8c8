package dev.tallowpay.harness.drill;

import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.harness.faults.Fleet;
import dev.tallowpay.harness.scenario.Scenario.Signals;
import dev.tallowpay.harness.scenario.Scenario.Supervision;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Kills and relaunches nodes that keep failing a probe, as a container orchestrator does. */
final class Supervisor {
    private static final int PROBES_AT_ONCE = 256;

    private record Requests(double all, double failed) {}

    private final Fleet fleet;
    private final Supervision rules;
    private final Consumer<String> notes;
    private final Map<Slot, Integer> failures = new ConcurrentHashMap<>();
    private final Map<Slot, Requests> lastRequests = new ConcurrentHashMap<>();
    private final AtomicInteger healthyRestarts = new AtomicInteger();

    Supervisor(Fleet fleet, Supervision rules, Consumer<String> notes) {
        this.fleet = fleet;
        this.rules = rules;
        this.notes = notes;
    }

    void probeAll() {
        List<Slot> failing = fleet.cluster().localSlots().stream()
                .filter(fleet::isWanted)
                .gather(Gatherers.mapConcurrent(
                        PROBES_AT_ONCE, node -> Optional.of(node).filter(this::failsOnceTooOften)))
                .flatMap(Optional::stream)
                .toList();
        for (Slot node : failing) {
            boolean healthy = fleet.process(node).isPresent() && !fleet.isFrozen(node);
            healthyRestarts.addAndGet(healthy ? 1 : 0);
            notes.accept("supervisor: restarting %s, which was %s"
                    .formatted(node.name(), healthy ? "healthy" : "dead or frozen"));
            failures.remove(node);
            lastRequests.remove(node);
        }
        if (!failing.isEmpty()) {
            fleet.cluster().kill(failing);
            new Startup(fleet.cluster()).start(failing);
        }
    }

    /** Restarts of processes that were running, and that no fault had frozen. */
    int healthyRestarts() {
        return healthyRestarts.get();
    }

    private boolean failsOnceTooOften(Slot node) {
        boolean passes =
                rules.signals() == Signals.OURS ? Scrape.of(node, "/livez").isPresent() : servesMostRequests(node);
        if (passes) {
            failures.remove(node);
        }
        return !passes && failures.merge(node, 1, Integer::sum) >= rules.failures();
    }

    /** The usual mistake: a node counts as sick when its requests fail, whoever is to blame. */
    private boolean servesMostRequests(Slot node) {
        Optional<Requests> now = Scrape.of(node, "/metrics").map(Supervisor::requests);
        if (now.isEmpty()) {
            return false;
        }
        Requests before = lastRequests.put(node, now.get());
        return before == null
                || now.get().failed() - before.failed() <= (now.get().all() - before.all()) / 2;
    }

    private static Requests requests(Scrape metrics) {
        double atEdge = metrics.sum("tallowpay_edge_attempts_total", "");
        return atEdge > 0
                ? new Requests(atEdge, metrics.sum("tallowpay_edge_unanswered_total", ""))
                : new Requests(
                        metrics.sum("tallowpay_calls_made_total", ""),
                        metrics.sum("tallowpay_calls_unanswered_total", ""));
    }
}
