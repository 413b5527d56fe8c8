package dev.tallowpay.control.leader;

import dev.tallowpay.control.plan.HostChooser;
import dev.tallowpay.control.plan.Specs;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.Routes;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Tier;
import dev.tallowpay.control.wire.TierSize;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Adds, moves and removes the nodes that hold no data: gateways, pricing nodes, ledgers and the store's spares. None is
 * called before it is ready, and none goes before what replaces it has come.
 */
record NodeSteps(Observations heard, Absences absences) {
    /** A tier's new nodes are listed together, so that its indexes have no gap and callers divide it anew only once. */
    void list(Draft draft) {
        for (Tier tier : Cluster.STATELESS_TIERS) {
            List<Node> starting = draft.nodes(node -> node.getTier() == tier && node.getStage() == Node.Stage.STARTING);
            if (!starting.isEmpty()
                    && starting.stream().allMatch(node -> node.getSpare() || heard.isReady(node))
                    && Routes.broken(draft, heard.all()).stream()
                            .noneMatch(
                                    route -> starting.contains(route.caller()) || starting.contains(route.callee()))) {
                for (Node node : starting) {
                    draft.remove(
                            old -> old.getTier() == tier && old.getIndex() == node.getIndex() && !old.equals(node));
                    draft.put(node.toBuilder().setStage(Node.Stage.SERVING));
                }
                draft.because("%s %s nodes are in service", starting.size(), Cluster.label(tier));
            }
        }
    }

    void resize(Draft draft) {
        Cluster.STATELESS_TIERS.forEach(tier -> resize(draft, tier));
        resizeSpares(draft);
    }

    private void resize(Draft draft, Tier tier) {
        TierSize size = draft.size(tier);
        int total = size.getNodes() + size.getSpare();
        boolean surplusIsNeeded = isLeftToDrainedHosts(draft, tier);
        for (Node node : draft.nodes(tier)) {
            boolean spare = node.getIndex() >= size.getNodes();
            if (spare && surplusIsNeeded && node.getStage() == Node.Stage.SERVING) {
                continue;
            }
            if (node.getIndex() >= total || (node.getStage() == Node.Stage.STARTING && isStranded(draft, node))) {
                remove(draft, node);
            } else if (node.getSpare() != spare) {
                draft.put(node.toBuilder().setSpare(spare));
                draft.because(spare ? "%s is a spare" : "%s is no longer a spare", Cluster.name(node));
            }
        }
        for (int index = draft.freeIndex(tier); index < total; index = draft.freeIndex(tier)) {
            Optional<Host> host = new HostChooser(draft).forNode(tier, heard::takesNodes);
            if (host.isEmpty()) {
                return;
            }
            add(draft, Node.newBuilder().setTier(tier).setIndex(index).setSpare(index >= size.getNodes()), host.get());
        }
    }

    /** Whether all of the tier's nodes that are to stay in service are on drained hosts. */
    private static boolean isLeftToDrainedHosts(Cluster cluster, Tier tier) {
        List<Node> staying = cluster.nodes(node -> node.getTier() == tier
                && node.getStage() == Node.Stage.SERVING
                && node.getIndex() < cluster.size(tier).getNodes());
        return !staying.isEmpty() && staying.stream().allMatch(cluster::isDrained);
    }

    /** A spare that has taken a seat is made up for, under the name of the replica that it replaced. */
    private void resizeSpares(Draft draft) {
        List<Node> spares = draft.nodes(node -> node.getTier() == Tier.STORE && node.getSpare());
        int wanted = draft.size(Tier.STORE).getSpare();
        Optional<Node> stranded =
                spares.stream().filter(spare -> isStranded(draft, spare)).findFirst();
        boolean namesAreFree = draft.nodes(node -> !Cluster.stays(node)).isEmpty();
        if (stranded.isPresent() || spares.size() > wanted) {
            remove(draft, stranded.orElse(spares.getLast()));
        } else if (spares.size() < wanted && namesAreFree) {
            Node.Builder spare = Node.newBuilder()
                    .setTier(Tier.STORE)
                    .setIndex(draft.freeIndex(Tier.STORE))
                    .setSpare(true)
                    .setStage(Node.Stage.SERVING);
            new HostChooser(draft).forSpare(heard::takesNodes).ifPresent(host -> add(draft, spare, host));
        }
    }

    /**
     * Takes nodes off hosts that no longer have their tier, and one off drained hosts that have all of it. During an apply, it gives
     * emptier hosts their share.
     */
    void move(Draft draft) {
        for (Tier tier : Cluster.STATELESS_TIERS) {
            List<Node> nodes = draft.nodes(tier);
            if (nodes.stream().anyMatch(node -> node.getStage() == Node.Stage.STARTING)) {
                continue;
            }
            Map<String, Integer> loads = new HostChooser(draft).loads(tier);
            List<Host> usable =
                    draft.hosts(tier).stream().filter(heard::takesNodes).toList();
            for (Node node : usable.isEmpty() ? List.<Node>of() : nodes.reversed()) {
                Host emptiest =
                        Collections.min(usable, Comparator.comparing(host -> loads.getOrDefault(host.getName(), 0)));
                boolean uneven = loads.getOrDefault(emptiest.getName(), 0) + 1 < loads.getOrDefault(node.getHost(), 0);
                boolean needed = node.getIndex() == 0 && isLeftToDrainedHosts(draft, tier);
                if (needed || !draft.isWelcome(node) || (uneven && Specs.evensOut(draft))) {
                    loads.merge(node.getHost(), -1, Integer::sum);
                    loads.merge(emptiest.getName(), 1, Integer::sum);
                    add(draft, successor(draft, node, emptiest), emptiest);
                }
            }
        }
    }

    /** A gateway keeps the port that balancers know, unless the old process has it on the same address. */
    private static Node.Builder successor(Cluster cluster, Node old, Host host) {
        boolean sameAddress = cluster.hostOf(old).getAddress().equals(host.getAddress());
        return Node.newBuilder()
                .setTier(old.getTier())
                .setIndex(old.getIndex())
                .setSpare(old.getSpare())
                .setHttpPort(sameAddress ? 0 : old.getHttpPort());
    }

    private boolean isStranded(Cluster cluster, Node node) {
        return !cluster.isWelcome(node) || absences.isOverdue(cluster, cluster.hostOf(node));
    }

    private static void add(Draft draft, Node.Builder node, Host host) {
        draft.because("%s is to run on %s", Cluster.name(draft.add(node, host)), host.getName());
    }

    private static void remove(Draft draft, Node node) {
        draft.remove(node::equals);
        draft.because("%s has left %s", Cluster.name(node), node.getHost());
    }
}
