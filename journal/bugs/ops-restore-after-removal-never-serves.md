# A loss is hidden once the group that told of it is removed

**Found by** a model-run outside test of the operator's tools.

**How it showed.** Group 0 could not reach the archive while group 1 was removed. After `restore`, `up` did not return, `status` showed nothing, `accept-loss 0` knew of no loss, and half of the slots had no holder.

**Cause.** The restore marks the loss on group 0's link with group 1, which comes back as closing, so group 0 detaches from it at once. `Links` refused writes for a loss on any link, but reported only those on links that were not detached.
The first guess was that the restore leaves the closing group out, and so marks no loss. It does neither.

**Fix.** The status reports a loss on any link. No replica computes anything else.
A group's last uploads may also have a view that no longer names it. Such a view now makes no cut, since a cut needs one of its own groups to reach it.
With that, `accept-loss` brought the slots back, but then failed: the removal ended under it, and it waited for that group's leader. It now begins the booking again if a group has gone. Only the script checks this part.

**Tests.** `LostHistoryTest.aLossIsReportedAfterItsOnlyWitnessHasBeenRemoved`, `CutChoiceTest.aGroupThatWasRemovedAfterTheFirstGroupsLogEndsIsRestoredAsItClosed`, and the script of this name in `harness/finds`.

On busy cores the script also showed [another bug](accept-loss-ends-at-an-election.md).
