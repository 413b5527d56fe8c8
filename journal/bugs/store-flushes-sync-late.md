# Flushes did not sync as they wrote

**Cause.** `bytes_per_sync` keeps dirty pages from piling up ahead of the log's syncs. A table writer takes it from its `EnvOptions`, which were the defaults, so only merges had it.

**Fix.** `Tuning.flushes` has it too. Under `strace`, opening a database and flushing 16 MB made 10 calls of `sync_file_range` before, and 21 after. The effect on the log's syncs was not measured.

**Test.** `FlushSyncTest` counts those calls for the table.
