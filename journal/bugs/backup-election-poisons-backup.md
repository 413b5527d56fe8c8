# A backup whose restored cluster never survived a restart

**Found by:** A model-run outside test, who stopped a leader during `backup`.

**How it showed:** The restored cluster served and balanced. After `down` and `up`, all three replicas called each other strangers.

## Cause

A checkpoint is stamped with the lineage as it is a moment later, which may name a term that opens after the data ends. In a snapshot that log follows. A restored group has no such log, and opens the term again in its own way.
Any election does it, whatever its cause.

## Fix

- `restore` drops the openings beyond the checkpoint's index. That mends the backups that users already hold, so the stamp is left as it is.
- A replica that starts drops those beyond both its log and its state, for folders that 0.4.0 restored and never started.
- A lineage file with two openings of one term, or after one term, is cut back to before them when it is read. Nothing tells the true one from the false, and dropping a mark only loses evidence. The same is done to the report of an admitted peer, which may run 0.4.0.

Rejected: mending every ancestry inside `Kinship`. A folder with the state of one history and the log of another contradicts itself in the same way, and must still be refused.

**Test:** `RestoredShardTest`; `RestoreTest.aBackupOfTheLastReleaseRestoresWholeAndOutlivesARestart`, on such a backup that 0.4.0 made. An idle cluster gave none in 30 tries; one under light load did at the first.

**Cost:** A mended folder forgets the openings since its restore that its log no longer has.
