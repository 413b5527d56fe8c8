package dev.tallowpay.rpc;

/** What a node tells its callers about itself. Callers send only to nodes that are serving. */
public enum Standing {
    /** Starting, catching up, or a store replica that does not lead. */
    STANDBY,
    SERVING,
    /** Finishing its calls before it stops. */
    DRAINING
}
