# A replica passed `/readyz` while it needed a snapshot

**Found** while measuring [rebuilds that outlast the log](../resumed-snapshots.md): the first version of that benchmark went by `/readyz`, and counted the old build as rebuilt.

**Cause.** Ready meant having reached the floor that the others had reported at the start. The first snapshot does that, though the log may have been cut past it by then. A follower that fell behind without a restart stayed ready too.
Neither can acknowledge a write, so an operator who then restarted another replica, as the manual allows, stopped the shard.

**Fix.** A replica is not ready from the first round of a transfer until its log has reached the leader's commit index.

**Test.** `ReplicaTest.aFollowerThatNeedsASnapshotIsNotReadyUntilItIsBackOnTheLog`, which failed before.
