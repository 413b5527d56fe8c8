package dev.tallowpay.cluster.topology;

import java.time.Duration;

/**
 * How a cluster rides out failures by itself.
 *
 * @param replicas of each store group
 * @param repairAfter how long a replica may be silent before it is rebuilt elsewhere
 * @param restart whether a host's agent starts a node again that has exited
 */
public record Resilience(int replicas, Duration repairAfter, boolean restart, Standbys standbys) {
    /** When a machine keeps rehearsed processes, to take the place of nodes that are started again. */
    public enum Standbys {
        /** Once it has been busy. */
        AUTO,
        ALWAYS,
        NEVER
    }

    /**
     * With restarts, a crashed node is back in seconds. They are off because they would race a supervisor such as systemd.
     * Turn them on if there is none. See journal/control-group-into-service.md.
     */
    public static final Resilience DEFAULT = new Resilience(3, Duration.ofMinutes(5), false, Standbys.AUTO);
}
