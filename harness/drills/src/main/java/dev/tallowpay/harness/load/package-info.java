/**
 * Plays the devices of a workload, and records all that happens to them. It judges nothing. Start at
 * {@link LoadGenerator}.
 *
 * <p>Each {@link Lane} is an event loop with devices, connections and files of its own. Latency counts from a request's
 * planned start, so a generator that lags cannot flatter the cluster.
 */
package dev.tallowpay.harness.load;
