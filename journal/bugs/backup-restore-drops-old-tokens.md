# A restore refused tokens from before an unfinished rotation

**Found by:** A model-run outside test.

**How it showed:** After `rotate token`, `backup` and a restore, five of five valid tokens got 401.

## Cause

The backup kept `token.key`, and not `.previous` or `.next`.

## Fix

`TokenKeyFiles` reads and writes all three as one set. They are read again when the backup is committed, since the copy may take hours.

**Test:** `RestoreTest.aRestoreAcceptsTheTokenKeysThatTheClusterLastDid`.

**Cost:** None.

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
