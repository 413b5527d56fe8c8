# A wall clock that stepped back froze a merge

**Seen.** With an emulated step of ten minutes, a merge's output stopped growing, and the replica took 32.4 s to stop. The applying thread closes the database in the same way to install a snapshot.

**Cause.** RocksDB's rate limiter waits for a time on the wall clock, and closing waits for the merge.

| Option | Why not |
|---|---|
| Wake the limiter with a request from a timer | By the source, another request does refill it. But the Java binding asks with the priority `IO_TOTAL`, for which the limiter has no queue. |
| Wake it by flushing a second, tiny database | A path that runs only after a step, and leaves the cause in place. |
| Pause between output files | Bursts of 128 MiB. |

None of those was built.

**Fix.** There is no rate limiter. `MergePace` listens for finished writes, which RocksDB reports on the merging thread, and makes that thread wait in the JVM. That wait is on the monotonic clock, and closing ends it. Each merge now has its own pace, where they shared a sum.

| Asked, MiB/s | Merged, MiB | Measured, MiB/s |
|--:|--:|--:|
| 4 | 32 | 4.00 |
| 32 | 322 | 31.98 |

**Cost.** The binding leaves JNI references behind at each write, until the merge returns. The live heap grew by 15 KiB for each 32 MiB. The effect on latency under load was not measured.

**What is left.** By its source, RocksDB's paced deletion also waits on the wall clock. Closing ends that wait, and nothing waits for it, so a step only delays the freeing of space. Beyond four times the tables' size, files are deleted at once.

**Test.** `MergerTest` finds a paced merge waiting in the JVM, and closes the database under it. The emulated step was run as a script.
