package dev.tallowpay.node;

import dev.tallowpay.control.node.StoreReplica;
import dev.tallowpay.convert.ConvertingStateMachine;
import dev.tallowpay.gateway.admission.CoordinatedEdge;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.EdgeSettings;
import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Policy;
import dev.tallowpay.rpc.WorkObserver;
import dev.tallowpay.store.replica.StoreSettings;
import java.nio.file.Path;

/** The parts of a node that the harness replaces, from a main class of its own. The defaults are the product. */
public interface Assembly {
    /** The same parts for a node of a throwaway cluster, which may write only in the given folder. */
    default Assembly forRehearsal(Path folder) {
        return this;
    }

    default Policy policy() {
        return new CoordinatedPolicy();
    }

    /** Called on a gateway's loop. */
    default Edge edge(Node node, EdgeSettings settings) {
        return new CoordinatedEdge(node, settings);
    }

    default WorkObserver observer(Peer self) {
        return WorkObserver.NONE;
    }

    default StoreSettings store(Path dataDir) {
        return StoreSettings.in(dataDir).withConverter(ConvertingStateMachine::new);
    }

    /** Called on the loop before the tier's code starts, which then sees the node returned. */
    default Node decorate(Node node) {
        return node;
    }

    /** A store replica, as the control group is to see it. */
    default StoreReplica decorate(StoreReplica replica) {
        return replica;
    }
}
