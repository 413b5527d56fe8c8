# A gateway with a slow clock made offers that had expired

**Found by** a model-run outside test of other systems' public bug reports.

**How it showed.** With its clock 20 minutes behind, all its offers were declined for good, and it refused a revoked subject's new token.

**Cause.** It dated offers, and judged whether an `iat` was ahead, by its own clock.

**Fix.** It does both by [the shard's clock](../clocks.md), which it hears every second.

**Test.** `WrongClocksTest.anOfferLastsAsLongAsItSaysWhateverTheClocksSay`. The simulated shards' clocks differ from the machine's by days.
