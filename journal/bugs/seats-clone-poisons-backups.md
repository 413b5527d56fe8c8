# A rotation in a copy of the folder retires the original's key in its backups

**Found by** a model-run outside test, trying to break [a fix](store-second-restore-revives-key.md), which caused it. Release 0.4.0 does not have it.

**How it showed.** If the token key is rotated in a copy of a cluster's folder, restores of the original's backups refuse the real key, later backups too, and may take the copy's.

**Cause.** The copy has the same id and the same `known-backups/`, and `LatestKeys` takes every retirement under that id, however old.

**Fix.** A note names its author by cluster, host, inode and path, and a backup names the author that took it. Only that author's notes count by themselves, and only it rewrites the keys in `backup.json`.
A copy's note [makes the operator choose](seats-trial-key-replaces-real-key.md), until the original takes a backup at which a gateway of every host answers with exactly its keys.
A later backup alone is not enough: it may come from a host that missed the retirement.

**Test.** `RestoreTest.aRotationInACopyOfTheFolderNeverReplacesTheOriginalsKey`, which failed before. The script is unchanged.

**Cost.** A folder that was moved and then rotated is taken for a possible copy until its next backup. A clone of the whole machine had the same author, which was [fixed later](seats-cloned-machine-poisons-backups.md).

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
