/**
 * The ledger tier. It keeps no state, and may repeat or lose any step.
 *
 * <p>A payment is one write on its caller's shard: see {@link Checkouts} and {@link Payments}. The payee's credit waits
 * in that shard's outbox, and a {@link Relay} pulls, delivers and acknowledges it. The store applies each credit once,
 * so two relays on one outbox only waste work.
 *
 * <p>Limited stock is reserved on the merchant's shard first. {@link ReservationSweep} never frees units itself: it
 * asks the shopper's shard, which alone knows whether they were paid for.
 */
package dev.tallowpay.ledger;
