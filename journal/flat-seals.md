# Seals and merges in arrays

## The problem

Over three replicas, sealing took 8 CPU-µs of a checkout and merging the indexes 3.5 to 8.6. [The flat store](flat-store.md) allows 3 and 1. A replica of 0.5.1 must seal the same bytes as a new one, and read its runs. `SealedBytesTest` holds both to sums that the old code gave.

## What was built

`HistoryBenchmark` sealed 10 million checkouts of 2 million shoppers and 20,000 merchants (Zipf), with the nodes' JVM flags, on four cores of a busy Xeon at 2.1 GHz. Builds alternated, and steal was at most 1%. Figures are for one replica.

| | Before | After |
|---|--:|--:|
| CPU-ns to seal a checkout | 2,644, 2,605, 2,745 | 1,878, 1,823, 1,750 |
| CPU-ns to merge its items | 1,192, 1,161, 1,302 | 588, 539, 536 |
| Bytes allocated for both | 2,081 | 118 |
| Bytes written | 320 | 290 |
| Runs at the end | 8 | 13 |
| New keys in 10,000 that need the disk | 102 | 17 |
| ns to look for a key, 64 at once | 359 to 506 | 214 to 293 |
| The same, one at a time | 540 to 738 | 558 to 692 |
| µs to search all runs for an order | 26 to 30 | 43 to 45 |
| MiB of filters | 19 | 28 |
| ms until the history is open | 34 to 43 | 14 to 18 |

**The goals are missed:** three replicas take 5.4 and 1.6 µs.

| Change, by itself (single runs of 5 million) | Gain |
|---|---|
| A slot's items in one array and radix-sorted, one pass over each entry, a run written slot by slot | Seal: 2,640 to 1,800 ns |
| A tournament without branches, and pages that are used again | Merges: 1,540 to 1,090 ns |
| Eight runs at once, with filters written by address (not timed apart) | 1,090 to 750 ns |
| Prefetching four lines of 64 items, not three of a whole slot | Gathering: 380 to 305 ns (three runs) |

A seal's profile is now flat, but for the file's SHA-256 and write (320 ns), gathering (305), and the digests of last entries (170). I expected 750 ns in all. The JVM's default compiler flags give 1,480.
Huge pages did nothing for gathering, and leaving out the prefetch cost less than I expected, 330 to 430 ns.

Without the item for each owner's last entry, a checkout takes 430 ns and 7 bytes of index less. It stays, since [cursors need it](bugs/archive-outage-stops-old-cursors.md) while the archive is down.

## Eight runs, or four

An item is written five times on its way to 400 million keys, and not seven. But a search reads a page of each run, for 3.4 µs, and there are about 14 runs for 9. So eight lose once 1 or 2 requests in 100 search. Each run therefore counts its reads, and four are merged once searches have spent on them what the merge costs. Followers do not search.

More filters would also pass more new keys. So a small run gets 4 bytes a key, and gives the extra two back first when memory is short.

## Staggering and pacing lost

One shard, with all nodes and the load on four cores. Settings changed within one cluster, every 15 or 20 s.

| p99, ms | At 22,000/s | At 48,000/s |
|---|---|---|
| As built | 17, 20 | 93, 66, 65 |
| A seal begins up to 1 or 2 s late | 18, 18 | 45, 105, 58 |
| Seals and merges rest 2 or 3 times as long as they work, every 250 µs | 21, 22 | 64, 130, 122 |
| Both | 21, 67 | |

Answers during seals were no slower than between them. A late seal would also delay a new leader and a move, and at 200,000 checkouts a second a group has only 0.25 s between seals to spread them over. Neither was tried on 32 cores, where the slowest moments did fall in seals and merges before these changes.

Writing segments past the page cache took 5.9, 5.9, 5.5 and 5.4 µs against 5.9, 5.8, 5.7 and 5.1, and would leave a new leader's cache cold. It may gain on a fresh virtual machine, where one profile gave hashing and writing 37% of a seal. [The patches](../experiments/seals-in-the-background) are kept.

Parity is still made in a pass of its own, which skips the many files that live for under 2 s.

## Starts and rebuilds

A start no longer waits for a filter of over 1 MiB. One checksum covers the filter and the list of pages, so a search waits for both, and the replica counts as unfit to lead meanwhile. No start was timed at 400 million keys.

A replica that votes before its runs have come was not built. A saved state that lacks a run counts as damaged, so it needs a new stored mark, a second transfer from a source that may have merged those runs away, and rules for backups, moves and snapshots in between.
