/**
 * Credits between shards, each applied once.
 *
 * <p>The step that debits a payer also appends to the {@link Outbox}, in one numbered stream for each destination. The
 * destination's {@link Inbox} applies only what is new, and the source forgets only what has a receipt. So parcels may
 * be lost, repeated or reordered.
 *
 * <p>With each parcel and receipt, a shard says what it recollects of their {@link Link}. One that lacks some of that
 * has been rolled back.
 */
package dev.tallowpay.store.settlement;
