# Rolling merges, and one filter

## The problem

[Slow spells](slow-spells.md) came with merges of history's indexes. Eight whole runs were merged at once, so a merge was eight times as large at each level, and all nine replicas of `compact` began theirs together: up to 3.4 cores and 200 MB/s, for 8 to 12 s.
Wider merges would write less, but each run had its own filter. So each further run cost the leader a miss of the cache for every checkout, and let more new keys through.

## The design

**A merge takes one range of slots,** of 8 to 32 MiB, from all runs that are about as dense. The runs then count as having dropped those slots, which the manifest could say already. So earlier releases read the result.

**Its pace follows its backlog alone:** 2 MiB/s at 24 runs, doubling for every 8 more. Under load merging never stops, so replicas have nothing to do together, and need no phases.
In simulated time with 3.3 MB/s of seals, the first round over all slots reached 14 MB/s. From the second on the pace stayed between 2 and 5.9, and from the third between 3.2 and 4.5.

**Filters are apart from the runs:** one for each 16 slots, to which each seal adds its keys. One that is full is made again from its keys in the runs, 1.75 times as large, and saved. They begin with different sizes, so they grow at different times. A start reads the saved ones, and the keys of newer runs.

**Pages have columns of bits** from format 9, in groups of 64 items. Seals and merges sort by dealing the hashes into buckets, so an item costs the same among 64 runs as among 8.

| Option | Why it lost. None was built |
|---|---|
| A filter for each run, with merges of 32 | 43 misses for a key at 70 million, and 3.5% of new keys let through (calculated) |
| One filter for the young runs, and one for each old run | About as many bytes. But past the memory nearly every key would leave the loop for a search |
| Filters that are never saved | 5 bytes a key less, but a start would read all keys |
| No run for a seal, and its items kept in memory | Saves 28 bytes a checkout. A start would index 32 segments again, and the archive could take none of them |
| Shorter hashes of keys and owners | About 6 bytes of 55 (calculated), for two widths in every search and move |

## Numbers

`HistoryBenchmark`, with 20 million checkouts of 667,000 shoppers, for one replica. The three ran side by side on eight cores, three times. Format 8 has the new merges and filters without the new pages.

| | 478dc85e | Format 8 | Format 9 |
|---|--:|--:|--:|
| CPU-ns to merge a checkout's items, and renew filters | 429, 439, 455 | 374, 380, 385 | 263, 278, 278 |
| Bytes written, with the segment's | 298 | 274 | 150, with packed blocks |
| Bytes left in the indexes | 32 | 39 | 27 |
| ns to look for a new key, 64 at once | 136 to 159 | 39 to 71 | 43 to 61 |
| New keys in 10,000 that need the disk | 41 | 5 | 3 |
| The same with 4 bits of filter a key (one run) | 9,999 | | 1,640 |
| µs to search all runs for an order | 28 to 85 | 40 to 47 | 21 to 25 |
| ms until the filters are loaded | 24, 36, 1,245 | 582 to 825 | 151 to 199 |

The bytes left include ranges that are merged already, in runs that are not yet deleted. With 8 bits a key, 305 in 10,000 pass.
With 100 million checkouts, on busy cores, format 9 had merged everything twice. That took 375 ns, and it wrote 175 bytes. The old build was not run at that size.

On 32 cores, in 240 s of `compact` offered 350,000 a second, all nine replicas' merges together took at most 0.6 cores in any 2 s, and wrote 22 MB/s. The host took ten cores on average from that run, so only about 190,000 a second were served, and its latencies say nothing.

## What it costs

- **A search reads more runs.** Under full load a slot has about 20 at each level, where it had 4. A sealed key's replay reads them from the newest until it finds the key, where filters had named the run. In `SealBenchmark` with 50 segments that took 25 to 32 CPU-µs, for 14 to 17. Orders and pages were level. Searches that come often [still buy narrower merges](flat-seals.md#eight-runs-or-four), as do rare seals.
- Filters take 2 to 3.5 bytes a key while there is room, where a large run's took 2. Their bound is the same.
- A long history has about one file for each million checkouts, and up to 256 saved filters.
- Until format 9 is in force no filter is saved, so a start reads all keys in the background, and the old filters for their checksum. Large old runs are then written again, at 16 MiB/s.

## What else makes a spell

**The log deleted its segments in bursts, and wrote most twice.** A flush retires about eight at once, and only one was kept as the spare. Seven were deleted, each with its discard, and seven successors were filled with zeros in 64 syncs each. Up to 16 are now kept. This was found by reading, and not timed by itself. The log's entries became smaller at the same time.

**The generator's history was never synced.** In that long run the disk wrote 840 MB/s for 2 s after 276 s, and the syncs' p99 rose to 98 ms. By then about 9 GB of history were dirty, which is the tenth of the memory at which Linux begins to write. It is now synced every 2 MiB. The run was not repeated, so the cause is inferred.

The stalls every 30 s did not show at 200 to 400 MB/s: whenever the host took under one core, the syncs' p99 was 7 to 10 ms.

Seals still begin at the same entry on a group's three replicas. [Spreading them out, and smaller syncs,](../experiments/rolling-merges) alternated within the same run. Its steal hides any gain, so neither was kept:

| Median of the periods' figures, ms | As built | Paced seals | Syncs of 512 KiB | Both |
|---|--:|--:|--:|--:|
| p99 | 488 | 383 | 421 | 406 |
| The syncs' p99 | 29 | 21 | 25 | 25 |

Scans took up to 0.5 cores over nine replicas, and the table's merges as much. Flushes reached 1.9 once.

## Wrong guesses

- I expected 100 ns a checkout for each level of merges. The profile is flat, and with the filters' growth it is over twice that.
- A merge's range was first halved until it had at most 64 runs. Once one slot had more, every merge took a single slot, and the backlog grew for good. The benchmark hung on that, and `MergePlanTest` now has the case.
- Files that no save had named were deleted only while no merge was under way, which is now never.
- Planning after every change took a fifteenth of the sealing thread. A plan now lasts until the runs change.

## Restarts and rebuilds

With 100 million checkouts, the history opens in 44 ms, and its filters are loaded after 0.21 s, from the page cache. That was after a pause in which they could be saved; after a crash under load, up to half of the keys are read from the runs. What a start reads of the indexes is bounded by the filters' memory, but for the lists of pages, at 0.1 bytes a checkout.

**A rebuild still copies all indexes,** now 27 bytes a checkout for 32 at 20 million, and 23 at 100 million. No large group was timed again. A group of 16 million checkouts was rebuilt in 52 s under a load of 100 on 16 cores, with right answers. That is 18 ms for each chunk of 256 KiB, of which one is in flight.

To be free of the history, a replica could take only the position of a checkpoint at first, and then follow the log and vote as one with a damaged state does, until its files have come. That changes the rules of rejoining, and was not built.
