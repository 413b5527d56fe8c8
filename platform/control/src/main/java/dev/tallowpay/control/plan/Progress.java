package dev.tallowpay.control.plan;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Routes;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Move;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Response;
import dev.tallowpay.control.wire.TierSize;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** What separates a cluster from its spec, in words for the operator. */
public final class Progress {
    private Progress() {}

    public static List<Host> awaitedHosts(Cluster cluster) {
        return cluster.state().getHostsList().stream()
                .filter(host -> host.getTiersCount() > 0 && !host.getJoined())
                .toList();
    }

    public static boolean isDivided(Cluster cluster) {
        return cluster.state().getDividedFor() == cluster.state().getSpecVersion();
    }

    /** The slots that the group holds, and is to give away. */
    public static BitSet surplus(Cluster cluster, Group group) {
        BitSet slots = isDivided(cluster) ? cluster.slots().slotsOf(group.getId()) : new BitSet();
        slots.andNot(cluster.division().slotsOf(group.getId()));
        return slots;
    }

    public static boolean stays(Group group) {
        return group.getStage() == Group.Stage.FOUNDING || group.getStage() == Group.Stage.SERVING;
    }

    /** A group that has lost history, if store groups are to be added or removed, which waits for that. */
    public static Optional<Integer> lossInTheWay(Response status) {
        Cluster cluster = new Cluster(status.getState());
        if (!status.hasState() || cluster.slots().groups().size() == Specs.storeGroups(cluster)) {
            return Optional.empty();
        }
        return status.getHeardList().stream()
                .filter(beat ->
                        beat.getReplica().hasLeader() && beat.getReplica().getLacksHistory())
                .flatMap(beat -> cluster.node(beat.getNode()).stream())
                .filter(node -> node.hasSeat() && !cluster.isUnused(cluster.groupOf(node)))
                .map(node -> node.getSeat().getGroup())
                .findFirst();
    }

    public static boolean isMisplaced(Cluster cluster, Node node) {
        return node.hasSeat()
                ? !new HostChooser(cluster)
                        .allows(cluster.groupOf(node), node.getSeat().getNumber(), cluster.hostOf(node))
                : !cluster.isWelcome(node);
    }

    public static List<String> outstanding(Cluster cluster) {
        List<String> lines = new ArrayList<>();
        if (cluster.state().getIssuerRemovedAt() != 0) {
            lines.add("a store group has yet to confirm that an issuer is removed, and may serve its tokens");
        }
        awaitedHosts(cluster).forEach(host -> lines.add("host %s has yet to join".formatted(host.getName())));
        for (Node node : cluster.nodes(_ -> true)) {
            if (node.getStage() != Node.Stage.SERVING || isMisplaced(cluster, node)) {
                String stage = node.getStage() == Node.Stage.SERVING ? "to move" : lower(node.getStage());
                lines.add("%s on %s is %s".formatted(Cluster.name(node), node.getHost(), stage));
            }
        }
        for (TierSize size : cluster.state().getSpec().getTiersList()) {
            List<Node> nodes = cluster.nodes(size.getTier());
            long spares = nodes.stream().filter(Node::getSpare).count();
            if (spares != size.getSpare() || nodes.size() - spares != size.getNodes()) {
                lines.add("the %s tier has %s nodes and %s spares"
                        .formatted(Cluster.label(size.getTier()), nodes.size() - spares, spares));
            }
        }
        for (Group group : cluster.state().getGroupsList()) {
            String name = Cluster.name(group.getId());
            if (group.getStage() != Group.Stage.SERVING) {
                lines.add(name + " is " + lower(group.getStage()));
            } else if (group.getSeats() < Specs.seats(cluster, Cluster.tierOf(group))) {
                lines.add("%s has %s replicas".formatted(name, group.getSeats()));
            }
            int surplus = surplus(cluster, group).cardinality();
            if (surplus > 0) {
                lines.add("%s has %s slots to hand over".formatted(name, surplus));
            }
        }
        if (cluster.state().hasMove()) {
            Move move = cluster.state().getMove();
            lines.add("slots are moving from store group %s to %s".formatted(move.getSource(), move.getTarget()));
        }
        return lines;
    }

    /** With what only the heartbeats show. */
    public static List<String> outstanding(Response status) {
        Cluster cluster = new Cluster(status.getState());
        List<String> lines = new ArrayList<>();
        for (Routes.Route route : Routes.broken(cluster, status.getHeardList())) {
            lines.add("%s on %s has yet to reach %s at %s:%s"
                    .formatted(
                            Cluster.name(route.caller()),
                            route.caller().getHost(),
                            Cluster.name(route.callee()),
                            cluster.hostOf(route.callee()).getAddress(),
                            route.callee().getLinkPort()));
        }
        status.getHeardList().stream()
                .filter(beat -> beat.getReplica().getDiskFailing())
                .flatMap(beat -> cluster.node(beat.getNode()).stream())
                .filter(node -> node.getStage() == Node.Stage.STARTING)
                .forEach(node -> lines.add(
                        "the disk of %s on %s is full or failing".formatted(Cluster.name(node), node.getHost())));
        status.getHeardList().stream()
                .filter(beat -> beat.getReplica().getLeader().getAwaitsArchive())
                .flatMap(beat -> cluster.node(beat.getNode()).stream())
                .forEach(node -> lines.add("the archive has yet to take the end of the log of "
                        + Cluster.name(node.getSeat().getGroup())));
        lines.addAll(outstanding(cluster));
        if (!lines.isEmpty()) {
            status.getState().getHostsList().stream()
                    .filter(Host::getDrained)
                    .forEach(host ->
                            lines.add("host %s gets no new node while it is drained".formatted(host.getName())));
        }
        return lines;
    }

    private static String lower(Enum<?> stage) {
        return stage.name().toLowerCase(Locale.ROOT);
    }
}
