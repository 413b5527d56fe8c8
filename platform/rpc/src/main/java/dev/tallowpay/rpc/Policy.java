package dev.tallowpay.rpc;

import java.util.List;

/**
 * A node's overload control. Production nodes have exactly one, {@link CoordinatedPolicy}; the
 * harness starts nodes with others to compare them.
 */
public interface Policy {
    /** A route that lets only probes through. */
    record Stall(Tier to, Flow flow, int shard) {}

    /**
     * Guards the calls of one flow and shard to another tier; asked once for each such route.
     * {@code wire} sends a call to one peer and ends it by the deadline in its context.
     */
    Service outbound(Node node, Tier to, Flow flow, int shard, Service wire);

    /**
     * Guards a node's handler. A call arrives with its deadline translated to this node's clock but
     * not yet checked, and with the time it waited in the socket in its feedback.
     */
    Service inbound(Node node, Service handler);

    /** See {@link Service#dismissed}. */
    default void dismissed(Flow flow) {}

    /** For the log. */
    default List<Stall> stalls() {
        return List.of();
    }

    /** Whether routes avoid a peer that is connected but has stopped answering pings. */
    default boolean heedsSilence() {
        return true;
    }
}
