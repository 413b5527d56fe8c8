# One frozen shard slowed checkouts within a healthy one

**Found by** a model-run outside test.

**How it showed.** With group 1 frozen for over 25 s, 47% of the checkouts between shoppers and merchants of group 0 took over 250 ms.

**Cause.** Pricing passed the failure of the merchant's shard up as a stall, and the gateway closed the route of the shopper's shard.

**Fix.** [The same as for replays](record-K6-replay-refused.md): it is now an answer, so the route stays open. Quotes had the same fault.

**Test.** `MerchantsShardDownTest.aNewRequestIsAnsweredThatPricesAreUnavailableAndLeavesItsKeyOpen`, which failed before.

**Cost.** A request with a long deadline no longer waits at the gateway for a price on another shard. It is refused and booked.
