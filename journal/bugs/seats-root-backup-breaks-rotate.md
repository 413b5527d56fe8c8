# A backup by root shut the cluster's own user out

**Found by** a model-run outside test, trying to break [the notes on token keys](store-second-restore-revives-key.md), which caused it.

**How it showed.** After one `backup` by root, the user's `backup` and `rotate token` exited 1.

**Cause.** Root made the folders for those notes, closed to others.

**Fix.** `backup` writes nothing into another user's folder, and says that `rotate token` will not update that backup. A restore still finds a later rotation in the folder.

**Test.** Only `harness/finds/seats-root-backup-breaks-rotate/run`, since it takes two users.
