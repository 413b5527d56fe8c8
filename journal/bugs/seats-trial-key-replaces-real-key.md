# A rotation on a trial restore gives the real restore the trial's key

**Found by** a model-run outside test, trying to break [a fix](store-second-restore-revives-key.md), which caused it. Release 0.4.0 does not have it.

**How it showed.** If the token key is rotated on a trial restore, the next restore of that backup takes the trial's key and refuses the real one. Put the real `token.key` into the folder before `up`.

**Cause.** `LatestKeys` prefers a restored cluster's note to the original's, and nothing tells a trial from a successor.

**Fix.** A restore goes by the folder that took the backup, and no longer ranks the others. If another folder has retired one of those keys, or holds one that they do not know, it refuses before it writes anything, and lists a `--token-keys` option for each.
A trial and a successor leave the same bytes, so any rule that picks one is wrong for the other. A choice is named by its keys, since several folders may have had one path.

**Test.** `RestoreTest.aRotationOnARestoredClusterIsTheOperatorsChoice…`, which failed before. This script, `store-second-restore-revives-key` and two more tests of `RestoreTest` now make the choice when it is offered.
Both scripts check that the refusal left no folder, and now check the answers to both keys.

**Cost.** After a rotation on a restored cluster, a restore of its forebear's backup needs one option. So does a backup of 0.4.0 after any rotation, since it does not say which folder took it.

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
