# One unreadable block crashed a replica at every start

**Found.** A model-run outside test flipped a bit under a log on btrfs, which answers with EIO. The JVM died of SIGBUS in the scrub, and then at each start.

**Cause.** Segments were read through a mapping. Elsewhere EIO was not counted as damage, and ended the process.

**Fix.** Nothing is mapped, which also ends a race in which the scrub could read a mapped segment that was being shortened for reuse. A failed read of the log, the journal, a run or a table is damage.
At a start an unreadable block is never taken for a torn write. If a whole file is unreadable, the start ends and names it, since then it is the disk that fails.
A snapshot's source sends zeros for such a block, which the receiver's check finds and [may mend](record-K11-three-bad-blocks.md).

**Tests.** `FileLogDamageTest.aSegmentThatCannotBeReadIsCondemned` and `StateFilesTest.aFileThatCannotBeReadIsDamaged`, seen to fail on the old code; `BlocksTest`. The signal itself needs a real disk, as in the find's script.

**Cost.** A segment's worth of memory outside the heap while one is checked. RocksDB's failed reads are told from its failed writes by their text.
