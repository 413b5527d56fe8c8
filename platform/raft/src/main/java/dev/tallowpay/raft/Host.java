package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Message;
import java.util.List;

/** Everything outside the core but its disk. No method may call back into {@link Raft}. */
public interface Host {
    /** A monotonic clock. It decides only when things are tried, never whether they are safe. */
    long nanos();

    /** The other replicas of the group that it has an address for. Which of them are members is for the log to say. */
    List<Integer> peers();

    /** Who should vote and lead. */
    Placement placement();

    /** Returns false if the message was certainly not sent. */
    boolean send(int to, Message message);

    /**
     * Says, again and again, that the log cannot catch this replica up. The host fetches the source's
     * state, installs it, and calls {@link Raft#restored}.
     */
    void needsSnapshot(int source);

    /** How much the process is held up by things other than its own work and its log's disk. */
    long delayNanos();

    /** Whether that replica runs on other CPUs than this one. */
    default boolean isElsewhere(int replica) {
        return false;
    }
}
