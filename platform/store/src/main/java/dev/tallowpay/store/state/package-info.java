/**
 * A shard's state machine, and its life on disk. Start at {@link StateMachine}.
 *
 * <p>It has no write-ahead log of its own. {@link Flusher} saves the state as of one entry, in the background, and
 * after a crash the replicated log supplies the rest.
 */
package dev.tallowpay.store.state;
