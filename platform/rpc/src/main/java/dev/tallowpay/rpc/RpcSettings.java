package dev.tallowpay.rpc;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a node joins its cluster.
 *
 * @param roster the one to begin with
 * @param retryShare the retries per first attempt that this node will take
 * @param turnPause the shortest time from one busy turn of the loop to the next, in which input
 *     gathers into batches
 * @param beat the length of the cluster's {@link Beat}, or zero
 */
public record RpcSettings(
        Peer self,
        Roster roster,
        Credentials credentials,
        @Nullable LinkTls tls,
        double retryShare,
        Duration turnPause,
        Duration beat) {
    /** With one link key, no terms and no beat. */
    public RpcSettings(
            Peer self, Roster roster, byte[] key, @Nullable LinkTls tls, double retryShare, Duration turnPause) {
        this(self, roster, Credentials.of(key), tls, retryShare, turnPause, Duration.ZERO);
    }
}
