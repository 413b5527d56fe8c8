# The cost of finding that a key is new

## The problem

At 45,000 to 56,000 checkouts a second, matrix drills began to sag after about 10 million checkouts, with no fault in sight: goodput fell to 50-80% for tens of seconds, and
"recoveries" took 8 to 26 s. The store's apply threads had grown from 1.8 to 2.4 cores, and from the first minute on RocksDB's merges took 1 to 1.4 more, in bursts.

By then each of 100,000 shoppers had over 100 keys, and the [filter in its head](owner-heads.md) was passing many new keys on to RocksDB. That is not a quirk of the drill.
Keys are kept for good, so every busy account ends there.

## Options

`bench/state checkout 7000000 SHOPPERS`, with the variants of a table running side by side on one 8-core virtual machine. CPU-µs a checkout, as means over the run.

| 30,000 shoppers, up to 230 keys each | Applying | Merging |
|---|--:|--:|
| As it was: indexes and filters in 4 KiB blocks | 18.4 | 4.9 |
| The newest files' blocks pinned in the cache | 18.5 | 5.1 |
| Pinned, and 64 KiB blocks | 15.3 | 6.6 |
| The same with 8 sorted runs in place of 16 | 14.3 | 6.3 |
| Whole filters, held outside the cache | 13.5 | 5.0 |

| Second round | Applying, 30,000 shoppers | Merging | Applying, 1 million shoppers | Merging |
|---|--:|--:|--:|--:|
| 4 KiB | 15.2 | 4.4 | 31.4 | 5.7 |
| 16 KiB | 14.1 | 4.2 | | |
| **32 KiB** | 13.4 | 5.2 | 27.3 | 7.0 |
| 64 KiB | 13.3 | 4.4 | 26.1 | 6.4 |
| 32 KiB, 32 runs, merges of 12 | 16.0 | 4.3 | 31.8 | 4.7 |
| 32 KiB, 48 runs, merges of 20 | 17.3 | 2.9 | | |

Whole filters are the quickest, and were not taken because they make memory grow with the data. 64 KiB is no quicker than 32 for hot owners, and would cost twice as much on a miss once
the filters outgrow the cache. Merging depends on where a run happens to end, so differences under 2 µs there mean nothing.

## Wrong guesses

- That the block cache's lock and hash table were the cost, so that pinning would cure it. Pinning did nothing; block size did it all.
- That fewer, wider merges would pay. They save about as much as the extra runs cost each search, and doubled the disk in use at times.
- Running merges under `SCHED_IDLE` was tried in one 330 s drill beside one without. Both machines slowed by a third for outside reasons meanwhile, so it showed nothing, and was not kept.

## What is left

A capacity search lasts about a minute, on a new store, and so sees almost no merging. What a store can carry for an hour is lower. [full-store.md](full-store.md) goes on from here.
