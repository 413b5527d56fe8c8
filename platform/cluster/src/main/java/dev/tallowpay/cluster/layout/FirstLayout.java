package dev.tallowpay.cluster.layout;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.plan.Charters;
import dev.tallowpay.control.plan.HostChooser;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import dev.tallowpay.control.wire.TierSize;
import dev.tallowpay.store.StoreRole;
import java.util.List;
import java.util.Random;

/**
 * Places all the nodes of a cluster that is yet to be founded, so that their addresses are known before any runs. It depends on
 * nothing but its arguments, so every host comes to the same.
 */
public final class FirstLayout {
    private FirstLayout() {}

    /** A plan: a charter that lacks an identity and keys. */
    public static ClusterState of(Topology topology, String text, int basePort) {
        Spec spec = TopologySpec.of(topology, text, ClusterState.getDefaultInstance(), basePort);
        Random discarded = new Random(0);
        try {
            return complete(Charters.found(spec, Keys.draw(discarded), StoreRole.NEWEST_FORMAT, discarded)).toBuilder()
                    .clearIdentity()
                    .clearLinkKeys()
                    .build();
        } catch (RefusedException e) {
            throw new InputException(e);
        }
    }

    /** The slots that a cluster of this topology has. Their ports mean nothing until one is made. */
    public static List<Slot> slots(Topology topology) {
        return new Layout(of(topology, "", topology.basePort().orElse(Ports.LOWEST)), topology).slots();
    }

    /** Deals the nodes that hold no data to their hosts in turn. */
    public static ClusterState complete(ClusterState charter) {
        Draft draft = new Draft(charter);
        for (Tier tier : Cluster.STATELESS_TIERS) {
            List<Host> hosts = draft.hosts(tier);
            TierSize size = draft.size(tier);
            for (int index = 0; index < size.getNodes() + size.getSpare(); index++) {
                draft.add(
                        Node.newBuilder()
                                .setTier(tier)
                                .setIndex(index)
                                .setStage(Node.Stage.SERVING)
                                .setSpare(index >= size.getNodes()),
                        hosts.get(index % hosts.size()));
            }
        }
        for (int spare = 0; spare < draft.size(Tier.STORE).getSpare(); spare++) {
            draft.add(
                    Node.newBuilder()
                            .setTier(Tier.STORE)
                            .setIndex(draft.freeIndex(Tier.STORE))
                            .setStage(Node.Stage.SERVING)
                            .setSpare(true),
                    new HostChooser(draft).forSpare(_ -> true).orElseThrow());
        }
        return PortNumbers.inOneRun(draft.edit().build(), charter.getSpec().getBasePort());
    }
}
