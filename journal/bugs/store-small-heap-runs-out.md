# A store with a small heap ran out of memory

**Found by** [the script of another bug](../../harness/finds/shape-K36-growth-out-of-memory/run), which could no longer load its keys.

**How it showed.** With `heap_mib: 40`, all three replicas ended with an `OutOfMemoryError` after about 320,000 keys, in two runs of two. Format 3 had held 3.6 million there, and the manual's sizing asks for less.

**Cause,** from the manual's own figures; no heap dump was taken. The open and the last sealed segment take 20 MiB of the heap, and twice that while the disk is slow. Their size is part of the format, so it cannot follow the heap.

**Fix.** A store node gets a heap of at least 96 MiB. Refusing a smaller `heap_mib` was rejected, since a cluster that has one must still start after an upgrade.

**Cost.** Up to 64 MiB more heap for such a replica, and the caches that follow it.

**Test.** `JvmCommandTest.aStoresHeapHasRoomForItsSegments` has the flags. With them, the script took 1.5 million keys and finished its growth, in one run.
