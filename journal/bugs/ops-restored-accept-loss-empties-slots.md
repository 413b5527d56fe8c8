# After a restore, accept-loss finds no copy of slots that the archive has

**Found by** a model-run outside test of the operator's tools.

**How it showed.** Group 1 could not reach the archive while group 2 was removed. After `restore`, `accept-loss 1` found no copy of 683 slots, and `--give-up` opened them empty. Group 2's whole log was in the archive.

**Cause.** `ArchivedSlots` searched only under the cluster's own identity, and a restore draws a new one.

**Fix.** The search goes on in the cluster's origin, and in that one's origin. Each is read only up to the time that was restored: what came later is not this cluster's history, and after a trial restore it may have higher epochs.
A new cluster with another archive could not read those logs. So `restore` refuses such a topology if slots moved and a group was removed after some group's log ends, and names the `--to` that needs no such log.

**Tests.** `ArchivedSlotsTest.aRestoredClusterFindsASlotInItsOriginsLogUpToTheCut`, `CutChoiceTest.aCutKnowsThatItNeedsTheLogOfAGroupWhichWasRemovedWhileAnotherWasBehind`, and the script of this name in `harness/finds`.

**Cost.** The search may replay an earlier cluster's logs too. The refusal goes by views, so it also meets a group that got none of the removed group's slots.
