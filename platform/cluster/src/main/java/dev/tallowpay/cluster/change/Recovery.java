package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Manifest;
import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.TopologyFiles;
import dev.tallowpay.cluster.launch.Launching;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.TopologySpec;
import dev.tallowpay.cluster.remote.ControlSession;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.cluster.topology.TopologyWriter;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Spec;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Makes a new control group on the hosts that answer, after the old one has lost its majority for good. */
public record Recovery(Cluster cluster, Consumer<String> progress) {
    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    public void run() {
        if (!cluster.view().getFounded() && !cluster.view().hasPredecessor()) {
            throw new InputException(
                    cluster.dir() + " has never been part of a running cluster; run this on a host that has");
        }
        Daemon agent = cluster.daemon(ControlDaemon.AGENT);
        cluster.folder().view().newestOfAll().ifPresent(cluster::learn);
        requireNoStrangers();
        new Launching(cluster).launch(daemon -> daemon.id() == agent.id());
        await(
                "this host's agent to start",
                () -> AdminClient.get(agent, "/livez").isPresent());
        try (ControlSession session = new ControlSession(cluster)) {
            cluster.learn(session.bootstrap(bootstrap -> bootstrap.recover(cluster.view(), this::withoutIssuers)));
            progress.accept("The hosts that answer have the new identity, and restart their nodes");
            await(
                    "the new control group's leader",
                    () -> session.status(PATIENCE).isPresent());
        }
        await("this host's nodes to restart", this::nodesHaveRestarted);
        Manifest.write(cluster);
    }

    /** Such a host is not lost. It may have recovered already, or know of a key's retirement that this one missed. */
    private void requireNoStrangers() {
        List<String> strangers = new Neighbours(cluster).strangers();
        if (!strangers.isEmpty()) {
            throw new InputException(
                    String.join("; ", strangers)
                            + ". If it has been through a recovery or a rotation that this host missed, copy its file here, and run this again. To go on without it, run 'down' there");
        }
    }

    private Spec withoutIssuers(ClusterState view) {
        Spec spec = view.getSpec();
        TopologyFiles files = cluster.folder().topologies();
        Topology before = cluster.folder().locked(() -> files.read(spec.getSettings()));
        if (before.access().issuers().isEmpty()) {
            return spec;
        }
        progress.accept(
                "These issuers are left out, since the lost hosts may have removed them. Put those that you still"
                        + " trust under 'issuers:' in topology.yaml, and run 'apply':");
        before.access().issuers().forEach(issuer -> progress.accept("  - " + TopologyWriter.line(issuer)));
        Topology after = before.withoutIssuers();
        return TopologySpec.of(after, files.portableText(after), view, spec.getBasePort());
    }

    private boolean nodesHaveRestarted() {
        String incarnation =
                HexFormat.of().toHexDigits(cluster.view().getIdentity().getIncarnation());
        return cluster.status().stream()
                .allMatch(node -> node.pid().isEmpty()
                        || node.facts().path("incarnation").asText().equals(incarnation));
    }

    private static void await(String what, BooleanSupplier done) {
        long deadline = System.nanoTime() + LIMIT.toNanos();
        while (!done.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                throw new ClusterException("waited in vain for " + what + "; see logs/, and run this again");
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
