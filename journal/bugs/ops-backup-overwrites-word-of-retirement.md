# A backup overwrote the word of a retirement

**Found by** a model-run outside test, trying to break [the fix for stale next keys](ops-restore-revives-stale-next-key.md), which had widened a short race to 3 s.

**How it showed.** A next key was waiting, one host was silent, and `--retire` ran while a backup was finishing. All commands exited 0. After a restore, the retired key paid.

**Cause.** `backup` read the folder's keys, waited for the silent host, and then posted its note over those that `--retire` had written meanwhile.

**Fix.** It reads the keys again before and after it posts, and begins the note anew if they have changed. A change after the last reading is followed by the rotation's own note.

**Rejected on paper.** Holding the folder's lock meanwhile: a silent host would then hold up the retirement of a leaked key.

**Test.** The tester's script failed before. It holds, also with `--control`. `KeyNewsTest` retires a key while a backup waits for a silent gateway, and fails without the fix.

**Cost.** A backup that meets a rotation asks the hosts again.

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
