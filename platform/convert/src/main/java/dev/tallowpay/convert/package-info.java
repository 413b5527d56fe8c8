/**
 * Takes a replica from formats 1 to 3 to format 4. {@link ConvertingStateMachine} replays the old log up to the first
 * entry of the new format, so all replicas convert the state of the same entry. The old files go only once the new ones
 * are durable.
 *
 * <p>{@code stored} reads the old files, {@code replay} has the old rules, and {@code mapping} writes the result.
 */
package dev.tallowpay.convert;
