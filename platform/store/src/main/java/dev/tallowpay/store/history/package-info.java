/**
 * A shard's sealed entries and keys, in files that never change. Start at {@link History}.
 *
 * <p>A {@link Question} never waits for a disk: it is answered from memory, or names the fetches that it needs. Changes
 * run in order on one thread, which repeats each until the disk lets it succeed. Segments are the same on all replicas
 * and may leave for the archive; indexes are each replica's own, and stay.
 */
package dev.tallowpay.store.history;
