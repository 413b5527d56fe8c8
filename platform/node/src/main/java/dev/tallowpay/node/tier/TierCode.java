package dev.tallowpay.node.tier;

import dev.tallowpay.control.node.Replica;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Role;
import java.util.Map;
import java.util.Optional;

/** A tier's running code, and what it takes from the view. Called on the loop. */
@FunctionalInterface
public interface TierCode {
    Role role();

    /** As soon as a view arrives. */
    default void takeKeys(ClusterState view) {}

    /** Once the view's roster is in force. */
    default void follow(ClusterState view) {}

    /** The flows that are under a ceiling, and why. */
    default Map<Flow, String> ceilings() {
        return Map.of();
    }

    default Optional<Replica> replica() {
        return Optional.empty();
    }
}
