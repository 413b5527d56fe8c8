# A paused virtual machine charges a replaced price

**Found by** reading the [fix for suspensions](record-suspended-ledger-charges-old-price.md).

**How it showed.** All three clocks of one node stood still for 35 s, and a price was doubled. A ledger then charged 26 of 47 held checkouts, 33 s after their deadlines. A pricing node took 75 new ones at the old price in 1.5 s. With the clocks running there were none. Each key was still paid once, at the total that its shopper had sent.

**Cause.** Deadlines and the age of prices are counted on the node's own clocks.

**Still open.** No fix was tried. Only a peer can tell such a node the time, so the store would have to check a deadline or a price's age that is in its own clock from the start.

**Tests.** [The ledger](../harness/finds/record-paused-vm-charges-held-checkouts/run) and [the pricing node](../harness/finds/core-paused-vm-uses-old-price/run). They change the clocks that the process reads; no real virtual machine was paused.
