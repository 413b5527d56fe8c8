package dev.tallowpay.raft;

/**
 * The times of a group that has little to do, and so ticks less often. No timeout changes, and each replica is back at the
 * usual rate before one could run out. See journal/idle-nodes.md.
 */
final class Rest {
    /** Between a leader's heartbeats. With a pause of 250 ms it is still under the election's timeout. */
    static final long LEADER_MILLIS = 140;

    /** From a heartbeat to a follower's next tick. Two more come in that time, unless the leader is in trouble. */
    static final long FOLLOWER_MILLIS = 320;

    /** A follower that has been silent for longer has missed a heartbeat. */
    static final long ANSWERED_MILLIS = 200;

    /** A rest is shorter by up to this, at random. A steady one could fall into step with a CPU quota. */
    static final long JITTER_MILLIS = 30;

    private Rest() {}
}
