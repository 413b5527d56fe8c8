# `backup` replaced the only copy of lost writes, once the log had grown past it

**Found by** a model-run outside test of the operator's tools.

**How it showed.** A machine went back to a snapshot and served 60 checkouts. The next `backup` exited 0, and 20 paid keys that only the old backup had were gone from it.

**Cause.** The guard compared only log indexes.

**Fix.** It also compares the lineages of the two checkpoints. A group that goes back opens a term at a place that the old backup has passed, with an entry that the backup does not know.

**Test.** The second half of `RestoreTest.aBackupIsNotReplacedByOlderData` failed before.

**With memory.** A snapshot of running machines needs no election, and leaves no such mark. So the guard also compares the checksum of the old backup's last entry with that of the new checkpoint's entry at that index. The test's last step takes the lineage away to show it; no real snapshot of memory was tried.
