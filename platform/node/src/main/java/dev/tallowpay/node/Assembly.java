package dev.tallowpay.node;

import dev.tallowpay.gateway.admission.CoordinatedEdge;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.EdgeSettings;
import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Policy;
import dev.tallowpay.rpc.WorkObserver;
import dev.tallowpay.store.StoreSettings;
import java.nio.file.Path;

/** The parts of a node that the harness replaces, from a main class of its own. The defaults are the product. */
public interface Assembly {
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
        return StoreSettings.in(dataDir);
    }

    /** Called on the loop before the tier's code starts, which then sees the node returned. */
    default Node decorate(Node node) {
        return node;
    }
}
