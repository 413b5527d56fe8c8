# `backup` failed if the cluster's folder was full or read-only

**Found by** two model-run outside tests. Release 0.4.0 does not have it.

**How it showed.** `backup` to another disk exited 1 with "No space left on device".

**Cause.** It notes the backup, and the token keys, in the cluster's folder, and took a failure there for its own.

**Fix.** It goes on, and says if `rotate token` will not know of this backup.

**Test.** `RestoreTest.aBackupNeedsNoRoomInTheClustersFolder` failed before.
