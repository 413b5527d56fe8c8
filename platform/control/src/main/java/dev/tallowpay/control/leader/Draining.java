package dev.tallowpay.control.leader;

import static dev.tallowpay.control.state.RefusedException.refuseIf;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Request;
import dev.tallowpay.control.wire.Tier;

/** Marks a host as drained, if the cluster can do without it. The leader decides, so two operators cannot both be told yes. */
record Draining(Observations heard) {
    void run(Draft draft, Request.Drain request) {
        Host host = draft.host(request.getHost())
                .orElseThrow(() -> new RefusedException("the cluster has no host '" + request.getHost() + "'"));
        if (host.getDrained() != request.getDrained()) {
            draft.put(host.toBuilder().setDrained(request.getDrained()));
            draft.because(request.getDrained() ? "%s is drained" : "%s is back in service", host.getName());
        }
        if (request.getDrained()) {
            requireOthers(draft, host.getName());
        }
    }

    private void requireOthers(Cluster cluster, String host) {
        for (Group group : cluster.state().getGroupsList()) {
            var replicas = cluster.replicas(group.getId());
            long seats = replicas.stream()
                    .filter(replica -> serves(cluster, replica))
                    .map(replica -> replica.getSeat().getNumber())
                    .distinct()
                    .count();
            refuseIf(
                    2 * seats <= group.getSeats()
                            && replicas.stream()
                                    .anyMatch(replica -> replica.getHost().equals(host)),
                    "%s cannot do without %s: only %s of its %s replicas are ready on other hosts in service",
                    Cluster.name(group.getId()),
                    host,
                    seats,
                    group.getSeats());
        }
        for (Tier tier : Cluster.STATELESS_TIERS) {
            refuseIf(
                    cluster.nodes(tier).stream().noneMatch(node -> serves(cluster, node)),
                    "no %s node is ready on another host in service",
                    Cluster.label(tier));
        }
    }

    private boolean serves(Cluster cluster, Node node) {
        return !cluster.isDrained(node) && heard.isReady(node) && !(node.hasSeat() && heard.cannotStore(node));
    }
}
