# A group with 150 million checkouts

Does a group with a long, archived history behave like an empty one? **On four shared cores it does not.** [The manual](figures-to-0.5.1.md#a-large-group) has the commands and the figures.

## How it was made

The real state machine and archiver filled one folder in 36 minutes, and three replicas began from links to its files. `up` refuses such folders, so the measures are drills. Putting the state under a founded cluster failed too: the replicas set it aside as damaged.

The fill also gave each of the drill's shoppers an order of 0, so that their accounts lay among the 20 million. In format 4 that is an event, and the checker reported `durable_once` as broken. In both checked drills the count was exactly two for each shopper
(284,472 for 142,236, and 471,296 for 235,648), which is what that order alone gives. The fill no longer makes those orders, so a repeat has new accounts, and an easier load. [The repeat](#the-causes) passed.

## What missed

| | Seen | Likely cause, not tested |
|---|---|---|
| Restart | 33 s, and 15,646 checkouts lost | Each replica reads its accounts into the cache at full speed, and three did so on the cores of all nodes. |
| Rebuild | Not done in 99 s. Goodput was back 14 s after the replica was emptied. | Not known. The disk was shared, and nearly full. By design a rebuild copies the indexes, which are an eighth of the history. |
| Cold work | 3.5, 4.7 and 2.2 times the p99 of the window before | The readers never rest, and shared four cores with everything else. All refunds but 27 of 14,301 were served. |
| Capacity | 227 CPU-µs a checkout at 11,700/s, where a new store took 154 at 16,000 | It was within 90 s of the start, with merges and caches still at work. |
| Memory | 600, 592 and 594 MiB after 30 minutes; 616, 609 and 608 after 60 | The filters take 0.16 MiB a minute until they reach their bound of 64 MiB. The rest is unexplained. |

The soak hung as it gathered its counts. Its merchant had 5.04 million checkouts, or 1,400 a second of the planned 2,000, and segments were archived all through the hour. Its answers were not checked.

## A suspect that was cleared

`Past.recalled` can search sealed history on the applying thread, but only for a command that lacks a leader's search, or whose search is older than the segments in memory. A leader logs neither kind: replicas keep and flush every segment after the last logged search,
and a new leader waits until it can search that far. This is from reading; `FetchTest` has the case of a restart after a seal.

## Small segments

A growth of 2,048 slots makes about 250 segments. Each costs an object and up to 110 bytes of the list, and their number does not grow with the load. Joining them would need a second way to number a slot's arrival, so they stay.

## The causes

These were sought later, on smaller fills and four busy cores. Each figure is of one run.

**No write was lost.** The checker counts two breaches for an order of 0 that no caller sent: nobody asked for it, and the drill does not read its merchant's side.
On a fill of 6 million checkouts without those orders, `restart` held all five promises, with 88,643 acknowledged writes.

**Neither time was traced to the number of segments,** which was our first guess. An archived segment is only a line in a list. The next fill had 14 million checkouts and about 10 million accounts, under 1,000 checkouts a second.

### The restart

The loader read every account, dormant or not. It now has a pace once the table has over 4 million keys: 64 rows for each miss of the cache, and 50,000 a second.
[Four rows for each command](cold-store.md#a-full-store) had lost under a heavy load. At 64, from about 10,000 misses a second the pace is above what the loader can read, but that load was not run again.

| Three replicas, in the 24 s after their launch | Before | Paced |
|---|--:|--:|
| Loading and applying, CPU-s | 37.3 | 11.3 |
| All threads, CPU-s | 64.8 | 44.2 |
| First answers, s | About 6 | About 6 |

The rest of the loading comes later. We expected the applying thread to be starved, and it was not: `FilledBenchmark start` applies 10,000 entries in 2.1 CPU-s before, and 1.5 after.
**So the 33 s did not repeat.** The loader was the largest cost that grows with the store, and is still only its likely cause. To load just the working set, a start would need a saved list of it.

### The rebuild

Nothing was stuck. The fetcher slept after each chunk for its bytes at 64 MiB/s, on top of the round trip and the write. For 5.7 GB those sleeps alone are 85 s.
Here 812 MB took 23.8 s, at which rate 5.7 GB take 167.

It now rests for as long as the chunk took, and never longer than before. The same transfer took 20.2 s, since on these cores a chunk takes about as long as the old rest. Quiet machines should gain more, which was not measured.
**The time still grows with the history.** Old runs of the index would have to lie in the archive, and be fetched after the replica is ready. A far link would also need several chunks in flight.

### Memory

A soak of 24 minutes with heaps of 256 MiB. These are one replica's MiB, from its mappings and `-XX:NativeMemoryTracking`.

| Minute | 1 | 5 | 9 | 15 | 20 | 24 |
|---|--:|--:|--:|--:|--:|--:|
| Heap that has been touched | 52 | 182 | 256 | 256 | 256 | 256 |
| Caches, buffers and filters outside it | 67 | 136 | 156 | 174 | 175 | 175 |
| Compiled code | 15 | 21 | 24 | 24 | 24 | 24 |
| Mapped files | 87 | 87 | 87 | 87 | 87 | 87 |
| The rest, with RocksDB's | 19 | 25 | 37 | 43 | 43 | 44 |

No part rose after minute 15, and the last row varied from 38 to 49. A rise of 0.5 MiB a minute could hide in that, and [a longer soak](bugs/store-memory-rises-in-a-soak.md) traced it to two caches.

## What a start and a rebuild still read

A start loads the accounts' hashes in the background, so it waits only for the filters and the lists of pages. We timed `RunFile.open` on a made-up run with those of 150 million keys (315 MB), after dropping it from the page cache.
On two busy cores it took 1.75, 1.37 and 1.63 s, with 0.7 to 0.8 s of CPU. So they do not explain the 33 s, and loading them in the background was not built. No whole restart was measured again at that size.

A rebuild cannot be wholly free of the history. A dead archive must not stop a new checkout, so a leader must show from its own disk that a key is new, which takes some bits for each old key.
A rebuilt replica could vote before it has the old runs, since applying never reads them, and lead only afterwards. That was not built, and the goal is still missed.
