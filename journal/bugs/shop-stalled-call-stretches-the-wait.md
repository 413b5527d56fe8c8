# One stalled call made a buyer wait four times as long

**Found by** a review of [the wait for reserved units](shop-slow-wait-times-out-the-crowd.md), and reproduced in the tiers' simulation.

**How it showed.** The last units stay reserved, and a buyer with a deadline of 30 s meets a freeze of the merchant's shard. With no freeze it was refused after 0.8 s, with one of 1 s after 5.8 s, and with one of 3 s after 15.8 s. It kept its place in every limit meanwhile.

**Cause.** The ledger took the latest waiter's call for the time of a commit, and waited for four of those, however long.

**Fix.** A commit counts as 500 ms at most, so a supply that stands still is awaited for at most 2.75 s.

**Cost.** Where every commit takes over 690 ms, a buyer can get 503 for units that would have come back. Deadlines under 3.6 s never waited that long.

**Test.** `StockTest.oneStalledCallOfTheStoreDoesNotMakeABuyerWaitFourTimesAsLong` failed before.
