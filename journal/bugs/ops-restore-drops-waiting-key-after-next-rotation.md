# A restore makes a new key although the backup holds one that was still accepted

**Found by** a model-run outside test, as what [the fix for waiting keys](ops-restore-drops-next-key.md) leaves.

**How it showed.** K2 was waiting when a copy of the backup left. K2 came into use, K1 was retired, and a further rotation brought K3. The folder and its backup were lost. A restore of the copy made a new key and said so, and K2's tokens got 401.

**Cause.** `LatestKeys` takes a waiting key only if the folder's note has it in use. The note does not tell a previous key from a next one.

**Tried on paper.** Taking any key that the note holds is the fix that [revived a retired key](ops-restore-revives-stale-next-key.md).

**Built, and not kept.** The note named the previous key too. If the backup held that key and no other good one, the restore made a new key and kept the old one as `token.key.previous`, so that it signed nothing and `--retire` ended it. The script then held.
But in a variant of the script, a user with another state folder retired K2 before the loss, which the restoring user's note did not learn. The restored cluster took a payment with the retired K2 (201). Without the change it gets 401.

**Left open then.** In both cases the restore reads the same copy and the same note, so it cannot take K2 in one and refuse it in the other. A previous key is one that is about to be retired, perhaps after a leak, and a 401 is the lesser harm.

**Test.** The script. Its control holds.

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
