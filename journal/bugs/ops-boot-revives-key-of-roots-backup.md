# After a boot, a restore brought a retired key back

**Found by** a model-run outside test, trying to break a fix.

**How it showed.** Root took a backup. After a boot another user retired the key, and a restore used it without asking.

**Cause.** That fix named a note's author by the boot's id too, so each boot looked like a copy of the folder.

**Fix.** It was undone, which leaves the rarer bug open. [The whole account](seats-twin-poisons-backups.md) has the rest.

**Test.** The script.

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
