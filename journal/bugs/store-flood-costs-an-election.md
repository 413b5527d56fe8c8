# A flood of calls costs the leader an election

**Found by** putting `BlockedDiskTest`'s flood back as it first was: 16,385 cold refunds at once, with elections allowed.

**How it shows.** On three cores the leader lost its place in 12 runs of 12, about a second into the flood, and refused the later calls as unavailable. Without the flood it kept it for the 6 s that we watched. With 1,024 calls to a turn of its loop, it kept it in 4 runs of 4.

**Cause.** The loop takes all the queued calls before it turns to its peers. That heartbeats are what is missed is inferred.

**Still open.** The test queues its calls on the loop directly. Whether sockets can bring so many in one turn has not been tried, and nor has a fix. It would be a limit on the calls of one turn, in the loop that every tier uses.

**Test.** `BlockedDiskTest.onASlowCoreThatFloodStillCostsAnElection` is expected to fail. It adds 0.2 ms to each call, so that fast cores show it too.
