/**
 * Hands slots to another shard: copy, freeze, grant.
 *
 * <p>The source goes on serving while it ships a copy and then the changes. When nothing is left it freezes the slots,
 * and the target opens them in a higher epoch. {@link Holdings} is changed only by the log, and has the rules by which
 * a slot is open on at most one shard.
 */
package dev.tallowpay.store.moves;
