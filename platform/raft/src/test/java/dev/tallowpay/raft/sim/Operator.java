package dev.tallowpay.raft.sim;

/** Changes a group's members, knowing only what its replicas can tell. */
interface Operator {
    /** By then every machine has heard of a change to the directory. */
    long NEWS_MILLIS = 1_000;

    void move(Machine old);

    /** The operator may be wrong: the replica may be running, and go on doing so. */
    void replace(Machine lost);

    /** A replica that has been declared lost counts as the one lost disk until its successor has its vote. */
    boolean replacing();

    /** Whether a replica is being replaced that can no longer answer anybody. */
    boolean replacingADeadOne();

    boolean idle();

    long moves();

    long replacements();
}
