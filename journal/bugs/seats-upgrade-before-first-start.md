# A folder that 0.4.0 made and never ran was said to have run

**Found by** a model-run outside test, trying to break the latest fixes.

**How it showed.** `up` exited 1, saying that the shard had run before and should be restored.

**Cause.** The folder has no permit to found its shards.

**Fix.** `UnusedFolder` issues one if `cluster.json` is as 0.4.0 wrote it before any launch, and no node has left a trace. This release marks that file whenever it writes it, so the question is asked once: otherwise a failed `up`, which clears the pids, would have made a used folder look new.
A one-host folder whose files were born after they were written is a copy, and is refused as one.

**Test.** `UnusedFolderTest`; two of its three cases failed before.

**Limit.** 0.4.0 left no mark of the original. An image from before its first start that was copied without its times begins empty, as it did under 0.4.0.
