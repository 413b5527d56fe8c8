# A key retired on a restored cluster returned with the next restore

**Found by** a model-run outside test, trying to break the latest fixes. Its kin were known from the code.

**How it showed.** A backup was restored, the token key rotated and retired there, and the same backup restored again. The retired key issued money, and the current one got 401.
The same happened with a backup of 0.4.0, with an old copy whose two folders were gone, and with a backup from a host that had missed the rotation.

**Cause.** Word of a retirement went only to backups made from that very folder, and only as new keys. Nothing said which keys were retired, so any place that had not heard counted as much as one that had.

**Fix.** `rotate token` and `backup` leave a `KeyNote`: the keys held, and the fingerprints of those retired. It goes to the folder's own backups, to every backup that the cluster descends from, and, without the keys, to the user's state directory, where the cluster's id finds it.
`backup` also counts a key as retired if no running gateway accepts it. A restore takes the newest keys, leaves out every retired one, and makes a new key if none is left.
At first a restored cluster's notes outranked the original's, which [let a trial replace the real key](seats-trial-key-replaces-real-key.md). Now the operator chooses.

**What no restore can know.** Take a copy that left before the retirement, and restore it where neither the cluster's folder, nor the backup that it was copied from, nor that user's state directory is. Every byte that the restore can read is the same as if the key had never been retired, and then its tokens are promised to work.
The same holds for a retirement that 0.4.0 made, which wrote nothing down, until this release has run `backup` or `rotate` there. So `restore` prints where its keys came from.

**Tests.** Four in `RestoreTest`, which all failed before: `aRotationOnARestoredCluster…`, `aRetirementReachesTheBackupsOfAllForebears`, `anOldCopyThatNamesNoFolder…` and `aBackupFromAHostThatMissedARotation…`.

**Cost.** Small files in backups and in `~/.local/state/tallowpay`. Which cluster spoke last goes by the machines' clocks.

**Since [the control group](../control-group.md).** Backups hold no token key now, and a restore draws a new one. The script went with the old mechanism, and `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne` has its case.
