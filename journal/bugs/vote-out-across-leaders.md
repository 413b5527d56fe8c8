# Nobody was voted out while leaders kept changing

**Found by:** The [membership's design](../membership.md) named it as not covered.

**How it showed:** In the simulation, with a handover every 9 s, a dead replica kept its vote. A restart of either survivor would have stopped the shard.

## Cause

Each leader counted a voter's silence from its own election.

## Fix

Appends say which voter is silent and for how long, and a new leader counts on from there (`Absence`). Time without a leader does not count. The voter gets 500 ms to answer the new leader, since the last may only have been cut off from it.

**Test:** `StuckReplicaTest.aSilentVoterIsVotedOutThoughTheLeaderKeepsChanging`.

**Cost:** Two fields in each append, which 0.4.0 ignores.

## A replica with a full disk still keeps its vote

That was left on purpose. A vote-out lets the other two restart without the third's report, and this one still reports. Its vote did harm in three ways, each now mended: [the floor](store-floor-from-full-disk.md),
[a vote-out beside it](store-vote-out-beside-full-disk.md) and [the leader's log](store-stuck-follower-fills-leader.md). With its vote it is of use as soon as it has room, even if another has failed by then. Without, it would not be.
It also reports after it has been [restarted on the full disk](store-start-on-full-disk.md). One that cannot start at all is silent, and is voted out.
