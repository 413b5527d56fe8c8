# A follower that could not write filled the leader's disk

**Found by:** A model-run outside test, who filled or stalled one follower's disk under bulky writes.

**How it showed:** The leader kept 517 MiB of log on a disk of 560, and the shard stopped for good.

## Cause

The log was kept, up to 4 GiB, for every follower that answered heartbeats.

## Fix

It is not kept for one that has lacked committed entries and stored none for 5 s. For a follower that is only slow, a replica whose own disk fails keeps no log for any peer.

The first version took a rise of the match index for progress, and failed its test on 7 of 10 seeds: each rejection sets the match to 0, and the next heartbeat raises it again.

**Test:** `StuckReplicaTest.noLogIsKeptForAFollowerThatStoresNothing`. The second rule has no test of its own.

**Cost:** A follower whose disk stalls for over 5 s, while 256 MiB are written, needs a snapshot.
