# A product that was created anew with a stock oversold

**Found by** a model-run outside test of a shop.

**How it shows.** An unlimited product was removed, and put back with 5 units. Up to 40 were sold after both had been answered 200. Limiting a product, removing it and giving it a hold could be escaped in the same way, for up to 30 s.

**Cause.** Pricing's copy still had the unlimited product, so nothing was reserved.

**Fix.** Every shard [bars the old terms](../barring-old-terms.md) before the seller is answered.

**Test.** `RestrictionsTest`.
