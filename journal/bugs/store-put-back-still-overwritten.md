# Newest data that is put back is still overwritten if the watermarks went back too

**Found by** a model-run outside test, trying to break [the fix](store-newest-data-put-back-is-overwritten.md).

**How it showed.** Two hosts went back to old copies with their watermarks, beside a third replica that was behind. When their newest data was put back, the third cut ten paid keys from it. 3 of 3 runs.

**Cause.** `Raft.recallCommitted` has only the watermark to tell it that those entries were committed.

**Fix.** A replica that starts takes no part while two voters hold an entry that the third has gone on without (`Obstacle.CONTESTED`), and tells the operator to empty the third. It also counts its peers' and callers' watermarks as its own.

Refusing the third outright was rejected. After the run in figure 8 of the Raft paper, one old disk gives the same three logs, and then the third is the one that is right. Nothing in the logs tells the two cases apart, so the group stops and destroys neither.

**Test.** `RaftTest.anEntryThatTwoHoldIsNotGivenUpToAThirdThatWentOnWithoutIt`, and the script. A first test on real replicas, `WatermarkTest.withoutWatermarksNeitherSideIsOverwritten`, passed without the fix: after a graceful stop the lineages already show the fork. The script now restarts the callers too, which would otherwise hide the bug.

**Cost.** In that rare run a group waits for an operator, where it used to go on.
