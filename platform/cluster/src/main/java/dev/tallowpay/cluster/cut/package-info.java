/**
 * The commands that need all shards at one moment: backup, restore, the books, and accepting a loss.
 *
 * <p>No log entry is dated before its cause, on whichever shard that was. So the shards' states at one time, a
 * {@link Cut}, hold no effect without its cause, and no shard has to pause. {@link Backup} copies such a cut,
 * {@link Books} adds it up, and {@link Restore} seeds a new cluster from one. {@link AcceptedLoss} first recovers what
 * the archive or other shards still have, and books only the rest.
 */
package dev.tallowpay.cluster.cut;
