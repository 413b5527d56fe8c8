package dev.tallowpay.rpc;

import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** What a tier's code sees of its process and of the cluster. Use on the loop only. */
public interface Node {
    Peer self();

    Roster roster();

    Loop loop();

    /**
     * The way to another tier; for the store, to the leader of the call's shard. It chooses the peer,
     * applies overload control, ends every call by its deadline, and never sends a call twice.
     */
    Service dependency(Tier tier);

    /** Sets this node's handler. It is never started for a call that has expired or gone stale. */
    void serve(Service handler);

    /** Tells callers at once. A node starts as {@link Standing#STANDBY}. */
    void advertise(Standing standing);

    Messenger messenger();

    WorkObserver observer();

    PrometheusRegistry metrics();
}
