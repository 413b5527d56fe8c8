package dev.tallowpay.harness.faults;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.change.Maintenance;
import dev.tallowpay.cluster.change.Replacement;
import dev.tallowpay.cluster.change.Reshaping;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.rpc.Tier;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** An operator's commands, run in this process. Each ends when its command does, and is void if that takes longer than it may. */
final class Changes {
    private Changes() {}

    static Evidence apply(Fleet fleet, Map<Tier, Integer> nodes, Lifetime lifetime, Consumer<String> notes)
            throws InterruptedException {
        Cluster cluster = fleet.cluster();
        fleet.enrol();
        return run(
                new Reshaping(cluster, cluster.topology().withNodes(nodes), notes)::run,
                lifetime,
                "the cluster has its new shape");
    }

    /** For replicas that have just been lost. */
    static Evidence replace(Fleet fleet, List<Slot> lost, Lifetime lifetime, Consumer<String> notes)
            throws InterruptedException {
        List<String> names = lost.stream().map(Slot::name).toList();
        return run(
                () -> new Replacement(fleet.cluster(), false, notes).run(names, Optional.empty()),
                lifetime,
                "their seats are rebuilt");
    }

    /** For all the nodes of this machine's host: 'drain', a stop, 'up' and 'drain --undo'. */
    static Evidence drain(Fleet fleet, List<Slot> nodes, Lifetime lifetime, Consumer<String> notes)
            throws InterruptedException {
        Cluster cluster = fleet.cluster();
        var maintenance = new Maintenance(cluster, nodes.getFirst().host().name());
        return run(
                () -> {
                    maintenance.set(true);
                    notes.accept("the host is drained");
                    cluster.stop(fleet.withTheirHostsControl(nodes));
                    new Startup(cluster, notes).up();
                    notes.accept("the host is up again");
                    maintenance.set(false);
                },
                lifetime,
                "the host is back in service");
    }

    private static Evidence run(Runnable command, Lifetime lifetime, String result) throws InterruptedException {
        FutureTask<Boolean> done = new FutureTask<>(command, true);
        Thread.ofPlatform().name("command").daemon().start(done);
        try {
            return new Evidence(done.get(lifetime.remaining().toMillis(), TimeUnit.MILLISECONDS), result);
        } catch (ExecutionException | TimeoutException e) {
            done.cancel(true);
            return new Evidence(false, "the command did not finish: " + e);
        }
    }
}
