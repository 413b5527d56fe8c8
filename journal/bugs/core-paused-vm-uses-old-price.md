# A paused pricing node used a replaced price

**Found by** a reading of the fix for suspensions.

**How it showed.** After its clocks had stood still for 35 s, a pricing node took 75 checkouts at the old price.

**Cause.** The age of prices is counted on the node's own clocks.

**Fix.** Callers' pings prove the standstill, and the node then distrusts its prices. [The whole account](paused-vm-charges-old-price.md) has the rest.

**Test.** [The script](../../harness/finds/core-paused-vm-uses-old-price/run), and `StandstillTest`.
