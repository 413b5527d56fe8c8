package dev.tallowpay.rpc;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a node joins its cluster.
 *
 * @param secret known to every node of the cluster and nobody else
 * @param retryShare the retries per first attempt that this node will take
 * @param turnPause the shortest time from one busy turn of the loop to the next, in which input
 *     gathers into batches
 */
public record RpcSettings(
        Peer self, Roster roster, byte[] secret, @Nullable LinkTls tls, double retryShare, Duration turnPause) {}
