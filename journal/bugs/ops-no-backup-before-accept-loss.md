# A restored cluster had no continuous backup before `accept-loss`

**Found by** a model-run check of [a second restore](ops-second-restore-before-accept-loss.md).

**How it showed.** A cluster is restored with one group behind. `up` exits 1 and asks for `accept-loss`, but the other groups take writes. If all machines are lost before that command, the archive cannot bring those writes back.

**Cause.** A group with lost history begins no timeline, since that could hide the writes which it lacks. So the new cluster has no base of it, and no cut.

**Fix.** That group takes no writes, so it stands as it did in the cut from which the cluster was restored. `restore` follows the cluster's origin, through any number of restores, and takes the group from the log of that cut. It is behind again, and needs `accept-loss` again. Only the reader changed, so this also works for older archives.
Once retention can have deleted the group's first base, the origin no longer counts: a time before its oldest base would silently get a state of long ago.

**Rejected on paper.** Letting the group ship a base while it has lost history. It cannot tick, so it would have a base and no log, and `accept-loss` would find its own state among the archived histories.

**What remains.** The earlier cluster's objects must be in the same archive. A restore into a topology with another archive still has no cut before `accept-loss`.

**Test.** `CutChoiceTest.aGroupThatAwaitsItsAcceptLossComesFromTheClusterBefore`.
