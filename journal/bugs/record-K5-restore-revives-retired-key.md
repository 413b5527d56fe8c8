# A restore brought a retired token key back

**Found:** It was a listed limit. A model-run outside test showed it.

**How it showed:** After `backup`, `rotate token --retire` and a restore, the leaked key could issue money, and honest callers got 401.

## Cause

The backup kept the key as it was, and nothing told it of a rotation.

## Fix

The cluster folder notes each backup made from it, and `rotate token` gives those the new keys. A backup names the cluster folder and its own path, so the restore of a copy takes the keys from either, if it is there and of the same cluster.

Rejected: a new key at each restore, which locks out every device; and letting a restored cluster update the backup that it came from, since a test restore would then change the real one.

A copy that left before the retirement, restored where neither folder survives, cannot know of it. Nor can a backup of 0.4.0, which names no folder. `restore` prints where its keys came from.

**Test:** `RestoreTest.aRestoreAcceptsTheTokenKeysThatTheClusterLastDid`.

**Cost:** `rotate token` writes to backups. 0.4.0 cannot read the new `backup.json`.
