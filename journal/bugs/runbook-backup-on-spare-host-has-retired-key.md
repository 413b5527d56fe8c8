# A backup from a host that had missed a rotation held only the retired key

**Found by** a model-run outside test of the operator's tools.

**How it showed.** `backup` on a spare's host exited 0. After the restore the retired key paid, and the current one got 401.

**Cause.** A backup takes the token keys from its own folder, and asked no gateway.

**Fix.** It asks, and [notes](store-second-restore-revives-key.md) keys that none accepts as retired. If its keys do not fit theirs, it still saves the data, which matters more, and then exits 1 with the way on.

**Test.** `RestoreTest.aBackupFromAHostThatMissedARotationRevivesNoKey` failed before.

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
