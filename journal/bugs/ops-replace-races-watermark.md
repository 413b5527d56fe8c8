# `replace` trusted a survivor that had not heard the watermark

**Found by** a model-run outside test of the operator's commands.

**How it showed.** `store-0` and `store-1` acknowledged 20 writes while `store-2` was down. `store-0` became unreachable, and `store-1` came back on an old disk, with `below_watermark`.
Until `store-2` had heard from `store-1`, `replace store-0` exited 0 without `--accept-loss`, and fenced the only replica with the writes. 3 of 3 runs with the link between them blocked, and 3 of 13 on busy cores without.

**Cause.** The control group's leader refused only if every survivor said `below_watermark`. A replica says the opposite both when its log has the last write and when it has not heard of it.

**Fix.** Replicas report their watermark and the end of their log, and the leader compares them (`AppliedWrites`). One surviving member must reach every survivor's watermark.
While the group has no leader, it must also reach the last write of the group's mark, which covers survivors whose watermarks went back too. Heartbeats are not logged, so no format changes.

A replica of the release before reports neither position. What it has applied stands in for the end of its log. If it says `below_watermark`, nobody knows how far below, so only a survivor that leads will do.

**Rejected on paper.** Refusing whenever any survivor is below its watermark: after a cold start one is often only behind. Comparing with the mark while the group is led: under load the mark is newer than the followers' reports.

**Test.** `SecondLossTest.aSurvivorThatHasNotHeardTheWatermarkVouchesForNothing`, in each mix of releases, and `theMarkShowsAWriteThatNoSurvivorHasHeardOf`. `WatermarkTest.aReplicaReportsItsWatermarkAndTheEndOfItsLog` has the replica's side.

**Cost.** Two positions in each heartbeat. During an upgrade, a group without a leader may need `--accept-loss` for a survivor that is only behind; nothing is lost then. A control leader of the release before still has the bug.
