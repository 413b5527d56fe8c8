# Checkouts that wait for a price reach the ledger twice

**Found by** an independent tester, trying to break the wait for another shard's prices (`PriceWait`), which caused the second bunch.

**How it showed.** A merchant's group stalled for 4 s just as 500 checkouts asked for a price that the pricing node had not read. The ledger got all 500 during the stall, to look for replays, and again within 0.3 s of its end: 1.5x, in 4 of 4 runs. Half then ended in a late 504. Steady traffic gave 1.05x.

**Cause.** The waiters all begin again at the first tick with prices, and no pacer pays for that second call.

**Still open.** No fix was tried. The wait stays: without it the first bunch is 1.5x too, and refusals take a second in every such stall. `harness/finds/edge-price-waiters-pass-the-bound/run` shows it.
