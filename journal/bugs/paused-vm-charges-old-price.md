# A paused virtual machine charges a replaced price

**Found by** reading the [fix for suspensions](record-suspended-ledger-charges-old-price.md).

**How it showed.** All three clocks of one node stood still for 35 s, and a price was doubled. A ledger then charged 26 of 47 held checkouts, 33 s after their deadlines. A pricing node took 75 new ones at the old price in 1.5 s. With the clocks running there were none. Each key was still paid once, at the total that its shopper had sent.

**Cause.** Deadlines and the age of prices are counted on the node's own clocks.

The store would have refused the held calls, had the ledger kept its old translation. It was the first pong, which corrected the offset, that made them young again.

**Fix.** A round trip bounds a peer's offset from above. A later stamp beyond that bound proves that this node's clock stood still (`PeerClock.checkOwnClock`), and it comes before the offset moves. A quote calls nobody, so callers also put in each ping what the callee's clock must show by now, and ping ahead of a call on a link with no round trip in 2 s.
On either proof the node distrusts its prices, passes on no call from before, and closes its callers' links, whose deadlines may be on either side of the pause (`Standstills`).

Setting the clock forward by what was lost was rejected on paper: the peers would see that as their own standstill, and follow.

**Tests.** `StandstillTest`, a property in `PeerClockTest`, and the scripts for [the ledger](../../harness/finds/record-paused-vm-charges-held-checkouts/run) and [the pricing node](../../harness/finds/core-paused-vm-uses-old-price/run). They change the clocks that the process reads; no real virtual machine was paused.

**Cost.** At most one more ping in 2 s on a quiet link. After a standstill, the calls in flight end as unknown.

**Limits.** A loss of under 0.1 s is not noticed, nor one of a whole cluster on one machine. A node cannot know before it has read a frame from after the pause, so its own handler may start on an expired call.
