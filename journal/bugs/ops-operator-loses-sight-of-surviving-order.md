# After `accept-loss`, an operator got 404 for a paid order

**Found by** a model-run outside test of the operator's tools.

**How it showed.** The shopper's group had lost the order. Its merchant read it, and an operator could not.

**Cause.** An order's id names only its shopper, whose copy was the only way to the merchant.

**Fix.** `accept-loss` gives the shopper [a row with the merchant's name](../losses.md#orders). Reads and fundings follow it, also if the key has since paid another merchant.

**Tests.** `AfterALossTest.anOperatorFindsAndFundsAnOrderThatOnlyItsMerchantHas`.
