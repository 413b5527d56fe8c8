# A woken gateway dated a revocation before its pause

**Found by** a model-run check of [the fix for a slow shard](security-slow-shard-voids-revocations.md), which had brought it in.

**How it showed.** A gateway was paused for 35 s, which its steady clock left out. Revocations in its first 100 ms awake got 201, and tokens from the pause paid for good.

**Cause.** It knew the shards' clocks as offsets from its steady clock, and the store took that time over its own.

**Fix.** For 3 s after its wall clock has jumped forward, a gateway leaves the date to the store, and asks about every read's token.

**Test.** `WrongClocksTest.aGatewayWhoseSteadyClockHasLeftOutAPauseDatesNoRevocationAndVouchesForNobody`.
