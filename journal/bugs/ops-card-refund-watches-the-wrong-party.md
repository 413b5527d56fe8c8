# A card order's refund waited for the shopper

**Found by** a model-run outside test of the operator's tools.

**How it showed.** Its replay said `credit_lost` when the funder had the money, and not when the funder had lost it.

**Cause.** The wait always asked the shopper, whose entry of a card order moves no money.

**Fix.** From format 8 the store's answer names the funder, and the wait asks there.

**Tests.** `AfterALossTest.aCardOrdersRefundIsLostOnlyWithItsFundersShard`.

**Cost.** Such a refund is `unknown` while its funder's shard is down, and no longer while only its shopper's is.
