# A restored cluster had no continuous backup before `accept-loss`

**Found by** a model-run check of [a second restore](ops-second-restore-before-accept-loss.md).

**How it showed.** A cluster is restored with one group behind. `up` exits 1 and asks for `accept-loss`, but the other groups take writes. If all machines are lost before that command, the archive cannot bring those writes back.

**Cause.** A group with lost history begins no timeline, since that could hide the writes which it lacks. So the new cluster has no base of it, and no cut.

**Fix.** That group takes no writes, so it stands as it did in the cut from which the cluster was restored. `restore` follows the cluster's origin, through any number of restores, and takes the group from the log of that cut. It is behind again, and needs `accept-loss` again. Only the reader changed, so this also works for older archives.
Once retention can have deleted the group's first base, the origin no longer counts: a time before its oldest base would silently get a state of long ago.

**Rejected on paper.** Letting the group ship a base while it has lost history. It cannot tick, so it would have a base and no log, and `accept-loss` would find its own state among the archived histories.

**Second fix.** That needed the earlier cluster's objects in the same archive. Now a group that has lost history and has no base there uploads a **stand-in**: a base in a folder of its own, which only `restore` reads, and only for times from its own on.
That answers both objections above, since a group that stands still needs no log, and `accept-loss` does not look in that folder. The origin still goes first, because it knows of removed groups.
We rejected having `restore` copy the group's objects to the new archive. The restoring host may not reach it, and that would not help a cluster that gets its first archive, or loses its objects, after the loss.

**Tests.** `CutChoiceTest.aGroupThatAwaitsItsAcceptLossComesFromTheClusterBefore`, and `BackupBesideALossTest`, which waited in vain for a cut before the second fix.
