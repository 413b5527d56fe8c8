# A feed's cursor missed a restore

**Found by** a model-run reading of the [stored losses](../losses.md), which a restore does not write.

**How it showed.** A cursor lay unused through a restore. It got no 400 if its shard was then removed, or if its latest event was posted again in the same millisecond. With clocks set back it then skipped sales: in 1 of 30 simulated runs.

**Cause.** Without its group's log a cursor has only its latest event as a witness. That says nothing of a move that was undone, nor of whether it is the same event or its double.

**Fix.** The view lists the restores that have led to the cluster, each with a random name and the time of its cut. A track has the name under which it was last read. If a later restore has not kept its witness's time, only the log's stamps may vouch for it. If its group is gone too, it gets 400, as it does if a slot arrived after the cut.
A backup now records its cut in the groups' own time. It had only the clock of the command's host.

| Option | Verdict |
|---|---|
| The restore writes a `LossRecord` into each checkpoint | Every host must write the same, so it cannot use a clock, and two restores of one cut would look alike. Old formats have no such row. |
| The first leader logs one | Nothing may be posted before it, and a restored group can be in a format that lacks the command. |
| **A list in the view** | Chosen. The store keeps nothing, and the cut's time makes it exact for ties too. |

**Wrong guess.** We expected refunds to need it as well. They do not: a cut has no effect without its cause, so no credit is lost beside its debit, and a group that comes back behind the others goes through `accept-loss`.

**Tests.** `FeedTest`: `soItIsIfThatLossWasARestore`, `aRestoreThatHasUndoneAMoveIsToldOnceItsTargetIsRemoved`, `aCreditThatARestorePostsAgainInTheSameMillisecondDoesNotPassForTheLostOne`. `FeedSimulationTest.soTheyDoAfterARestoreAndARemoval` is the first simulation that removes a group. Its judge allows repeats after a removal, as the manual does.

**Cost.** Five bytes for each shard in a restored cluster's cursors. A backup from before format 9 has only the earlier time at which it began, so a cursor from between that and its cut gets 400 if its shard is removed before its next use. So does one from a history that branched off, such as an earlier restore of the same cut. Restores by earlier releases left no note.
