# Checkouts that wait for a price reach the ledger twice

**Found by** a model-run outside test, trying to break the wait for another shard's prices (`PriceWait`), which caused the second bunch.

**How it showed.** A merchant's group stalled for 4 s just as 500 checkouts asked for a price that the pricing node had not read. The ledger got all 500 during the stall, to look for replays, and again within 0.3 s of its end: 1.5x, in 4 of 4 runs. Half then ended in a late 504. Steady traffic gave 1.05x.

**Cause.** The waiters all begin again at the first tick with prices, and no pacer pays for that second call.

**Fix.** A write that has found its prices waits in the node's pending queue, which lets 0.15 go for each first attempt and keeps retries out meanwhile. It then looks its prices up again. Across the tier, 24 a minute go at once, so that a few
waiters in light traffic do not expire. Quotes call nobody, and are not held.

**Test.** `MerchantsShardDownTest.writesThatHaveWaitedGoOnWithinTheRoomForRetries`, for checkouts and cart additions. With no pacing, and with the second row below, all went on at once or within the window.
`harness/finds/edge-price-waiters-pass-the-bound/run` now has 1.17 in two runs, and 1.00 in its control. Its figure for windows that begin in the stall is 1.5 in the control too, and is not judged.

**Cost.** 200 of the script's 500 are served, where about half were, and the rest time out. While waiters leave, that pricing node refuses retries of their flow and shard.

**Limit.** A pending queue lets 50 a second go when it has had no first attempt for 200 ms. So with only a few requests a second for each node and shard, a large batch can still pass the bound. A model-run outside test [showed that](edge-price-waiters-pass-the-bound-when-spread.md), and saw about 89 of 500 waiters with a deadline of 30 s end as `unknown`, where all had been served.

**What failed.**

| Tried | Result |
|---|---|
| The node's retry budget for the first few | Its overdraft is 32 for each node, which adds up over a tier. Found by reading. |
| The pending queue as it was | 1.21. It lets calls go in the place of first attempts that stay away, and took the batch itself for the usual rate. For these calls it now takes the median of the last seconds, if that is lower. |

**Since replaced** by [a wait at the gateway](shop-late-refusal-of-limited-checkout.md), which `PostponedTest` tests.
