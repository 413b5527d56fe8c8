# After a hung archive, its new place got no backup and no marks

**Found by** a model-run outside test of the operator's tools.

**How it showed.** The share was frozen, and `apply` named a new folder. That got no object in 75 s. A restore lacked 20 of 20 later checkouts, and after a rollback all their keys paid again.

**Cause.** The threads that ship the log, the bases, the segments and the marks stayed in their calls to the old place, with their locks and flags. A leader also did not repeat its last mark in a new place.

**Fix.** [A move fails the calls that are under way](../moves-of-the-archive.md#calls-that-never-return). What has been marked is remembered by place.

**Cost.** A thread for each call to a folder.

**Test.** `ArchiveMovesTest`.
