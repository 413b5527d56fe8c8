# Merges could use every CPU

**Seen.** The thread `merge` was allowed 4 of 4 CPUs. The confined `rocksdb:low` had run for 27 µs.

**Cause.** `compactFiles` works on its caller's thread. Adding its name to the list would not help: threads are confined once, at the start, and merges get theirs later.

**Fix.** Each merge confines its own thread. `BackgroundThreads` moved to the `rpc` module, which the store can see. The effect on latency was not measured.

**Test.** `MergerTest.aMergeKeepsToAQuarterOfTheCpus`.
