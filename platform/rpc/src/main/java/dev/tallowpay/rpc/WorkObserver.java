package dev.tallowpay.rpc;

/** Sees work as it starts, so that the harness can judge it by a clock of its own. */
public interface WorkObserver {
    WorkObserver NONE = (work, context, checkedAt) -> {};

    /** Kinds of work that must not start after the caller's deadline. */
    enum Work {
        HANDLER,
        CALL_PRICING,
        CALL_LEDGER,
        CALL_STORE,
        LOG_APPEND
    }

    /**
     * Called on the loop as the work starts; for a call, as it is written to its link.
     *
     * @param checkedAt the reading of the monotonic clock against which the deadline was last checked
     */
    void started(Work work, CallContext context, long checkedAt);

    /** Frames that are not calls. */
    enum Upkeep {
        REPLICATION,
        HEARTBEATS,
        /** A gateway's reply to a device that asks whether it may return. */
        GREETINGS
    }

    /** Called on the loop as such a frame is written to its link. */
    default void sent(Upkeep frame) {}
}
