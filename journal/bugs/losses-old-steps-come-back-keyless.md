# Steps from before the upgrade came back without their keys

**Found by** a model-run outside test of [the reconciliation](../losses.md), which had caused it.

**How it showed.** A merchant's shard lost fundings that format 7 had written. They were restored, and 18 of 18 replays got `hold_ended` for orders that were paid. A restored refund's replay debited its merchant again.

**Cause.** Only from format 8 do the other parties' entries have the key.

**Fix.** The merchant keeps a row of such steps, and the first request that asks for the same one claims it. A refund cannot be told from a new one of the same amount, so it is listed and not restored.

**What is left.** A close names no order, so one that comes before the replay says `not_applied`, as for any lost key. `accept-loss` lists those fundings.

**Tests.** `RecountTest.stepsFromBeforeFormat8AreClaimedByTheirReplaysAndNoRefundDebitsTwice`.
