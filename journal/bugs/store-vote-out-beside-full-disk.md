# A vote-out beside a full disk

**Found by:** A model-run outside test, who killed one follower and filled the other's disk.

**How it showed:** The first came back after 35 s, and the two healthy replicas served nothing.

## Cause

The leader took its partner for fit if that had the commit index, which cannot pass the partner while the third is away. The vote-out was in force at once, and could never commit.

## Fix

`Reconfiguration` first appends the present membership again, and takes a vote away only when both remaining disks have stored that entry, within 5 s. This works in an idle group too, where no disk has yet been seen to fail. 0.4.0 applies such an entry like any change.

**Test:** `StuckReplicaTest.nobodyIsVotedOutBesideAFullDiskEvenInAnIdleGroup`, for the leader's disk and the follower's.

**Cost:** One entry and up to a tick before each vote-out or move. A disk that fails between the trial and the vote-out still stops the group, as any failure stops two voters.
