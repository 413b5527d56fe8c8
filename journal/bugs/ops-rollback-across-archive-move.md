# A rollback to before a move of the archive went unnoticed

**Found by** a model-run outside test of the operator's tools.

**How it showed.** A machine went back to a snapshot from before `apply` moved the archive. `up` exited 0, and 20 of 20 paid keys paid again. `restore` from the old place took the time of the move for the latest.

**Cause.** The snapshot's view names the old place, which looked like an archive that had simply heard no more.

**Fix.** [A signpost](../moves-of-the-archive.md#the-signpost) in the old place. `up` reports the loss, and `accept-loss` and `restore` name the new place.

**Cost.** One more listing for each read of the marks, so about every 2 s for a busy group.

**Test.** `ArchiveMoveTest`, `ArchiveMovesTest`.
