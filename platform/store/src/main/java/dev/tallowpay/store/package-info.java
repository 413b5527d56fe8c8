/**
 * A store node: one replica of one shard. {@link StoreRole} starts it.
 *
 * <p>A write passes {@code replica}, which logs it by Raft, and {@code state}, which applies the log. {@code commands}
 * has the rules of money and stock. Their data lies in {@code rows} and {@code table} while it can change, and in
 * {@code recent} and then {@code history} once it cannot. {@code settlement} and {@code moves} talk to other shards,
 * and {@code trust}, {@code digest} and {@code backup} guard against lost or wrong data.
 */
package dev.tallowpay.store;
