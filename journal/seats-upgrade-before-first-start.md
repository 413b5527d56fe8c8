# A folder that 0.4.0 made and never ran is said to have run

**Found by** an independent tester, trying to break the latest fixes.

**How it showed.** `up` exited 1, saying that the shard had run before and should be restored.

**Cause.** The folder has no permit to found its shards. Refusing is the safe side, but the message is false and names no way on.

**Still open.** No fix has been tried. Release 0.4.0 does not have it. The fix that brought it stays, since the bug that it cured lost writes. `harness/finds/seats-upgrade-before-first-start/run` shows it.
