/**
 * The Java client. {@link TallowpayClient} prepares a {@link Call}, or a {@link Write} with its key.
 *
 * <p>{@link Intention} has the rules of one call: where and when the next attempt goes, and what all attempts amount
 * to. It does no I/O, so the load generator's devices run the same rules. {@link Attempts} drives it over real
 * connections.
 */
package dev.tallowpay.client;
