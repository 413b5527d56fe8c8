# Two changes of the archive never came to an end

**Found by** a model-run outside test of [the signpost](../moves-of-the-archive.md#the-signpost) and [the second host](ops-bare-mount-swallows-backup.md), before either was released.

**How it showed.** The archive moved back to a former place while the store nodes were stopped. `restore` then sent the operator from each place to the other, and after a full restart the group took no writes.
And one `apply` that spread the store from one host to three, and added a folder, exited 0 with an archive that stayed down.

**Cause.** Only a move that a running replica saw took a signpost down. And new replicas, which leave the signing to others, left no name either, so the old host waited for a second one for ever.

**Fix.** A replica keeps its places and the last view's version in a file, and so knows a move back at its next start. One that may not sign still leaves its host's name.

**Cost.** One small file for each replica, written at each `apply`.

**Limit.** If every replica that knew the former place has been replaced, and the move back is made while the others are stopped, `apply` another place and then this one again.

**Test.** `ArchiveMovesTest.aMoveBackWhileTheReplicaIsDownTakesTheSignpostDownToo` and `aViewThatHasGoneBackIsNoMoveBack`, `MountedFolderTest.aNewReplicaIsASecondHostButNeverSigns`.
