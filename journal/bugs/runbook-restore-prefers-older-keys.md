# A restore preferred the retired key of a folder that had gone back

**Found by** a model-run outside test of the operator's tools.

**How it showed.** A machine came back from a snapshot taken before a rotation. A restore of the newest backup took the snapshot's key: the retired key paid, and the current one got 401.

**Cause.** `LatestKeys` took the cluster's folder whenever its id matched.

**Fix.** A folder counts only if it has its own copy of the [note](store-second-restore-revives-key.md) that names it, or a later one.

**Test.** `RestoreTest.aFolderThatWentBackToAnOldCopyDoesNotOutrankTheBackup` failed before.

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
