# A funder got a lost funding back without its key

**Found by** a model-run outside test of [the reconciliation](../losses.md).

**How it showed.** The funder's shard lost a funding. `accept-loss` restored the debit, but the key closed as `not_applied` while the order was paid, so a shop would release the card.

**Cause.** A funding's key is kept twice, and only the merchant's was restored.

**Fix.** The funder gets its referral back too. Until then an operator's close of an open key gets 503 on the slots that lost history, as a merchant's does.

**Tests.** `AfterALossTest.aFunderGetsALostFundingBackWithItsKey`.
