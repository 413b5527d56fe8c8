# A paused ledger charged checkouts that had expired

**Found by** a reading of the fix for suspensions.

**How it showed.** After its clocks had stood still for 35 s, a ledger charged 26 of 47 held checkouts.

**Cause.** The first pong corrected the offset to the store's clock, which made their deadlines young again.

**Fix.** That pong proves the standstill, and the node passes on no call from before it. [The whole account](paused-vm-charges-old-price.md) has the rest.

**Test.** [The script](../../harness/finds/record-paused-vm-charges-held-checkouts/run), and `StandstillTest`.
