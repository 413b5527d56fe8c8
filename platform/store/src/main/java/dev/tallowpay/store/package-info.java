/**
 * A store node: one replica of one shard. {@link StoreRole} starts it.
 *
 * <p>A write passes {@code replica}, which logs it by Raft, and {@code state}, which applies the log. {@code commands}
 * has the rules of money and stock. Their data lies in {@code rows} and {@code table} while it can change, and in
 * {@code recent} and then {@code history} once it cannot. {@code settlement} and {@code moves} talk to other shards,
 * and {@code trust}, {@code digest} and {@code backup} guard against lost or wrong data.
 *
 * <p>The packages form layers, and none uses a later one:
 *
 * <ol>
 *   <li>storage: {@code format}, {@code cold}, {@code digest}, {@code history.files}, {@code table},
 *       {@code requests}, {@code rows};
 *   <li>history and its slots: {@code history}, {@code moves}, {@code recent};
 *   <li>money: {@code settlement}, {@code commands}, {@code feed}, {@code queries};
 *   <li>a state and its guards: {@code state}, {@code folder}, {@code parity}, {@code archive},
 *       {@code trust}, {@code backup}, {@code cut};
 *   <li>{@code replica}, and this package.
 * </ol>
 */
package dev.tallowpay.store;
