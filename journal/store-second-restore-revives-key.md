# A key retired on a restored cluster returns with the next restore

**Found by** an independent tester, trying to break the latest fixes.

**How it showed.** A backup was restored, the token key rotated and retired there, and the same backup restored again. The retired key issued money, and the current one got 401.

**Cause.** A restored folder does not know the backup that it came from, and `LatestKeys` prefers the first cluster's folder.

**Still open.** No fix has been tried. `harness/finds/store-second-restore-revives-key/run` shows it.
