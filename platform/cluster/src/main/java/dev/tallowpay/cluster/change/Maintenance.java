package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;

/** Takes a host out of service for a while, or back into it. It keeps its nodes and their data. */
public record Maintenance(Cluster cluster, String host) {
    /** May be interrupted and repeated. */
    public void set(boolean drained) {
        try (Watch watch = new Watch(cluster, _ -> {})) {
            watch.requireLeader();
            if (drained) {
                Limits.requireNoEarlierRelease(cluster, "'drain'");
            }
            watch.run(admin -> admin.drain(host, drained));
        }
    }
}
