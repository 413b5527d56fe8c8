# Credits settled into a group that was known to be rolled back

**Found by:** A model-run outside test, following the runbook for `HistoryLost`.

**How it showed:** 20 acknowledged top-ups waited for a stopped group. It started on old folders, and was found out. With its newest folders put back it was still called rolled back, and the 20 credits never arrived.

## Cause

`Inbox.take` gave a receipt for the very parcel that revealed the loss, and the source forgot the credits. Their only copy was in the data that the operator was told to throw away.

## Fix

A shard that has lost history gives receipts that report no progress, and a source that knows of the loss sends only comparisons. Both change answers and no state, so replicas of 0.4.0 apply the same log alike.
The same mistake was in three more places, which the leader's `Probation` closes: credits from a group that is no witness, taken before the witness is heard; credits that the old copy passes on after a move; and slots shipped to it.

**Test:** `LostHistoryTest.creditsThatWaitForARolledBackShardArriveOnceItsNewestDataIsBack`.

**Cost:** Credits for such a group wait until the operator has decided. Before, they arrived at once.
