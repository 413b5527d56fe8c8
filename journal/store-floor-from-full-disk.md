# A full disk kept two healthy replicas from rejoining

**Found by:** An independent tester, who filled three disks, and restarted two replicas with room.

**How it showed:** No checkout in 60 s. Both stayed `rejoining`.

## Cause

The third reported entries that it held only in memory. They became the others' floor, and it could not lead to hand them on.

## Fix

A replica that does not lead reports its log up to what is durable or committed. A leader still reports all of it, for it may yet count an acknowledgement that the inquirer has forgotten.
Once it has stepped down it commits nothing more, so its commit index covers that case. Both halves are planted as bugs, and `SimulationTest` finds them.

**Test:** `StuckReplicaTest.twoReplicasRejoinBesideOneThatHoldsEntriesInMemoryOnly`.

**Cost:** None.

**Left:** If the full disk has *synced* entries that both others lack, the shard still waits for it. Either of those may be on an old disk, and have acknowledged them. A way for a follower to hand entries on would mend that; it was not tried.
