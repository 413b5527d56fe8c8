/**
 * The pricing-and-cart tier. {@link Baskets} prices a basket from this node's {@link PriceCopy} of each shard, which a
 * {@link PriceFeed} keeps current. What the copy lacks comes by {@link ReadThrough}.
 *
 * <p>Pricing never declines a checkout, since its key may already have a result that only the store knows. It tells the
 * ledger what it found. A copy may be a little old, so before a seller hears that a product is limited or removed,
 * {@link BarRounds} has every shard turn back checkouts that were priced earlier.
 */
package dev.tallowpay.pricing;
