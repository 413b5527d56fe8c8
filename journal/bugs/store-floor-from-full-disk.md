# A full disk kept two healthy replicas from rejoining

**Found by:** A model-run outside test, who filled three disks, and restarted two replicas with room.

**How it showed:** No checkout in 60 s. Both stayed `rejoining`.

## Cause

The third reported entries that it held only in memory. They became the others' floor, and it could not lead to hand them on.

## Fix

A replica that does not lead reports its log up to what is durable or committed. A leader still reports all of it, for it may yet count an acknowledgement that the inquirer has forgotten.
Once it has stepped down it commits nothing more, so its commit index covers that case. Both halves are planted as bugs, and `SimulationTest` finds them.

**Test:** `StuckReplicaTest.twoReplicasRejoinBesideOneThatHoldsEntriesInMemoryOnly`.

**Cost:** None.

## A full disk that is ahead

**Found by:** The developer who made the fix above.

If the full disk had *synced* entries that both others lacked, the shard still waited for it. It cannot lead, since it cannot store a vote. The floor cannot be lowered, since either of the others may be on an old disk and have acknowledged those entries.

**Fix:** A rejoining voter that has had no leader for 500 ms asks the floor's holder for its entries (`Backfill`). It takes them only from a log that is more up to date than its own, which is the condition for a vote, and so loses nothing that is committed.
It acknowledges nothing. An empty replica does not ask, so two empty disks still stop a shard. It stops before an entry that takes its own vote away.

**Test:** `StuckReplicaTest.twoReplicasRejoinBesideAFullDiskThatIsAheadOfThem`, which was expected to fail. Both simulations run with the change, and still find their planted bugs.

**What failed:** The first version got no answer. The full replica had raised its term in memory, and ignored requests of an older one. It now answers those with its term, as it does appends.

**Cost:** Two new messages, which 0.4.0 ignores.
