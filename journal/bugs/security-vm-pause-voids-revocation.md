# After a pause of the store's machine, a revocation ended nothing

**Found by** a model-run check of [the steadied clock](../clocks.md), which had brought it in.

**How it showed.** The replicas were paused for 9 s, which their steady clocks left out. A token from the pause was revoked 2 s after it, and paid for good. An offer paid 7 s after its end.

**Cause.** The jump of the wall clocks looked like a step that might not last, so the group's clock lagged for 10.5 s. That is the safe side for holds, and the unsafe side for these two.

**Fix.** Replicas report the step that they wait on. While a majority does, the leader turns away revocations and the offers that end within it, and tells gateways no clock.

**Test.** `GroupClockTest.aPauseThatTheSteadyClocksLeftOutDecidesNoRevocationAndNoOfferThatEndsInIt`.

**Cost.** Revocations get 503 for up to 15 s after such a step. After one that is longer than offers last, so do offered checkouts, until the clocks are right or the step is taken.
