# `accept-loss` after a rollback across a growth stranded half the accounts

**Found by** a model-run outside test of the operator's tools.

**How it showed.** A cluster's whole folder went back to a copy from before a growth from one group to two. `accept-loss 0` exited 0, and gave nothing up. Yet 18 of 32 accounts got no answer, and a later `restore` exited 0 without the second group. Across a retirement of a token key, every token got 401.

**Cause.** The group [caught up from the archive](../catching-up-from-the-archive.md), and the control group stayed as the copy had it. So slots belonged to a group that the cluster did not know, and group 0 shipped its log with that old view.

**Fix.** A replica compares its view with the archived one at the log's end: the number of groups founded, and those removed. If its own has less, or the archived state refuses its current token key, `accept-loss` changes nothing, and points to `restore`, which keeps the history. `--give-up` goes on from the copy.

Versions were not compared, since a control group that has gone back soon has higher ones again.

**What failed.** The message first gave the end of the group's log as `--to`. After a removal that group ends before the others, and the script's `--shrink` lost 20 of 30 payments by that advice.

**Cost.** Such a cluster needs a restore, and with it new tokens. An earlier release's `accept-loss` cannot read the replica's new answer, and fails.

**Test.** `ArchivedTailTest.aCopyWhoseViewLacksAChangeOfGroupsOrKeysIsNotTakenToTheLogsEnd`, and the script of this name.
