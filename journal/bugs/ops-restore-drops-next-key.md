# A restore made a new key although the backup held the valid one

**Found by** a model-run outside test.

**How it showed.** A key waited in `token.key.next` when a backup was taken and copied away. It was brought into use, the old one was retired, and the folder and the first backup were lost. A restore of the copy said that every key had been retired, and all valid tokens got 401.

**Cause.** A set of key files was given up whole if its `token.key` was retired.

**Tried, and undone.** The backup's next key became the key in use if the folder's last note held it and none of the backup's other keys. A model-run outside test showed that this [brought a retired key back](ops-restore-revives-stale-next-key.md),
which is worse than a new key: a note does not tell a waiting key from one in use.

**Fix.** A note now says which key is in use. If the backup's `token.key` is retired, and the backup holds that key under another name, the restore uses it. A stale next key is never the one in use, so it is not taken. Earlier notes are still read, and name none.

**Test.** `RestoreTest.aKeyThatWasWaitingAtTheBackupIsRestoredIfItIsTheOneInUse` failed before, and has the stale next key too. The script holds, also with `--control`.

**Cost.** Such a copy now behaves like one taken just after the rotation: if the key was retired later, and no place that the restore reads has heard of that, it [comes back](store-second-restore-revives-key.md).

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
