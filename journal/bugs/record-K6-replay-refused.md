# A replay was refused while its merchant's shard was down

**Found by** the outside audit, and reproduced by a model-run outside test.

**How it showed.** With the merchant's shard down and the copy of its prices over 25 s old, replays of checkouts and cart additions got 503 `refused`, though their keys were on a healthy shard.

**Cause.** Pricing refused whenever a price could not be read, and never asked the shopper's shard for the key.

**Fix.** If the prices are on another shard than the caller's, pricing sends the write on with a branch that abstains, as it does for an unknown product. A settled key then gets its first answer. An open one gets the new rejection `PRICES_UNAVAILABLE`, which the gateway words as 503 `unavailable` and books.

**Test.** `MerchantsShardDownTest.aReplayGetsItsFirstAnswer`, which failed before. Three cases of `CatalogTest` and the filter of `StalenessTest` looked for a refusal by pricing, and now look for that rejection.

**Cost.** One call to the shopper's shard for each such attempt, as without the fault. A gateway of 0.4.0 does not know the rejection, and answers `unknown`.

**What failed.** Refusing with another cause looked simpler. But a refused trial goes back to the head of a closed queue, where one doomed checkout would hold up the others.
