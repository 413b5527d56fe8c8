# A store's memory rose by 0.5 MiB a minute

**Found by** an hour of `bench/large-store/run soak --rate 1400`.

**Cause.** It is no leak. Two caches that have limits were still filling.

The soak was run again with `-XX:+AlwaysPreTouch` and `-XX:NativeMemoryTracking`. On three busy cores it reached 1,100 checkouts a second over 52 minutes. These are a follower's MiB, with a heap of 256. The last rows are from `malloc_info` less the JVM's own, and from `LRUCache.getUsage`, which was first read in minute 23.

| Minute | 15 | 25 | 30 | 35 | 40 | 45 |
|---|--:|--:|--:|--:|--:|--:|
| Resident | 582 | 590 | 589 | 598 | 600 | 601 |
| Our caches, buffers and filters | 184.1 | 185.0 | 185.8 | 186.4 | 188.0 | 188.5 |
| Compiled code and classes | 45.5 | 46.7 | 47.0 | 47.3 | 47.4 | 47.7 |
| Allocated outside the JVM | 14.8 | 18.0 | 19.8 | 21.5 | 24.3 | 25.2 |
| Of that, RocksDB's block cache | | 9.6 | 11.4 | 13.1 | 15.3 | 16.7 |

- **The block cache** takes about 0.37 MiB a minute, which is all of the rise outside the JVM. Its limit is an eighth of the heap, which it would reach after about 85 minutes.
- **Our own memory** takes 0.15 MiB a minute. That fits history's filters, at 2 bytes for each of 66,000 keys. Their limit is a quarter of the heap, after about eight hours.

The live heap after a full collection had no trend: 89, 89, 80, 88, 80, 79, 90, 89, 91 MB, every five minutes.

**Fix.** None is needed: both are in [the budget](../../platform/store/README.md#memory). No run has been long enough to reach either limit, so those two times are calculated.

**Wrong guess.** A native leak in the scrub or the scans, which open RocksDB's readers again and again. Without the block cache, what lies outside the JVM stayed at 8 to 9 MiB.
