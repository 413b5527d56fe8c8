# `backup` replaced the only copy of lost writes, once the log had grown past it

**Found by** an independent tester of the operator's tools.

**How it showed.** A machine went back to a snapshot and served 60 checkouts. The next `backup` exited 0, and 20 paid keys that only the old backup had were gone from it.

**Cause.** The guard compared only log indexes.

**Fix.** It also compares the lineages of the two checkpoints. A group that goes back opens a term at a place that the old backup has passed, with an entry that the backup does not know.

**Test.** The second half of `RestoreTest.aBackupIsNotReplacedByOlderData` failed before.

**Limit.** A snapshot of running machines, memory included, needs no election, and leaves no such mark.
