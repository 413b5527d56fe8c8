# Cheaper applying

**The goal of 4 CPU-µs a checkout over three replicas is missed.** The changes below took about a fifth off, and the compressed log of format 9 put most of that back, as decoding.
Side by side in `bench/state groups`, 478dc85e took 1,254 and 1,321 ns a replica, and a9e53645 took 1,211 and 1,220. The last full-size run, before the last two changes, still had 9.2 µs against 8.8.

All figures are of virtual AMD EPYC cores, on a machine whose other cores were busy. So only what ran side by side compares. There were no counters of instructions.

## Where it went

A profile of six real nodes at 478dc85e, in percent of the applying threads: prefetching 21, the open segment 15, reading the log's entry 13, accounts 10, writing entries and notices 6, the key's check 4, and upkeep, reads and wake-ups 12.

The floor is about 0.5 µs a replica (an estimate): six misses of the cache at 25 ns, 0.5 KB written to fresh memory, and 1,000 instructions.

## What each change gained

`bench/state groups`, CPU-ns for a checkout and its credit on one replica.

| Change | Before | After |
|---|--:|--:|
| `RawMemory` for cells and indexes | 1,812 | 1,566 |
| Slots' loads counted in bulk; one time for all revocations; no look at an empty set | Not timed; 3 to 4% by the profile | |
| `HugePages`, and hashes of two words a step | 1,577; 1,616 | 1,519; 1,587 |
| 256 checkouts to a prefetch, in loops with nothing else | 1,347; 1,349 | 1,245; 1,316 |
| Simple sales written in place | Not timed alone; at most the 7 to 10% of the trial below | |

- **Overlap is bounded by instructions.** A `LongBuffer` asks its arena at each read, so few loads fit the processor's window. In a table of 64 MB an overlapped miss took 26 ns through a buffer, 22 through a segment, and 12 with only a check of bounds. The price is that closing must wait for those readers, so hints for other threads keep the checked way.
- **A thread that has slept pays twice in small pages.** A C program that slept 3 ms between batches took 25, 50 and 71 ns a miss in tables of 2, 16 and 128 MB, and 15, 23 and 34 in huge pages. Without sleeping the size of a page made little difference, which is why [an earlier trial](logged-records.md#what-lost-or-was-left) may have found none. In real nodes, prefetching keys fell from 4.1% to 1.0%, and accounts from 9.4% to 7.1%. Huge pages round each table of 1 MiB or more up to 2 MiB.
- **Tables by slot are cold in each entry.** One increment in 16 KB showed as 1 to 2% of the thread.

`SameAsReleasedTest` now also pins formats 7 and 8 to what 478dc85e gives.

## What lost

The last three trials ran in one cluster of two groups at 90,000 checkouts a second, whose replicas had different builds or flags. Each ran once.

| Guess | Trial | Result |
|---|---|---|
| Smaller tables miss less | An eighth of the index and of the filter, on half of the nodes | The filter's prefetch fell from 6.7% to 4.0%, and the index's not at all. Left. |
| The start-up cache's profile makes worse code | Followers without it | 2,328 and 2,423 ns, against 2,286 and 2,383 |
| Objects and calls are most of the rest | [A second, fused way to pay](../experiments/fused-sales) | 2,013 and 2,082 against 2,264; on leaders 3,646 against 4,017. In the benchmark, 7%. I had expected a third. Not worth stating the rules twice. |
| The nodes' limits on the compiler cost much | The usual limits on traps and on inlining, together | 1,943 against 2,264, and twice the compiling. In the benchmark neither gained by itself. Not adopted here: it needs a drill of the first refusal. |

## What stands in the way

1. **Decoding** is a fifth of the thread: Zstandard, records and entries made again from columns, and five CRCs a checkout.
2. **Misses** are still about a sixth. A sleeping thread loses its caches, and Java has no instruction that prefetches without waiting.
3. **The rest is flat.** No method has over 5%. A checkout and its credit are copied in about thirty short pieces, since the log, the entry, the notice and the item each have bytes of their own.
4. **A leader pays for each job:** a wake-up, its watermark, the pull and the answers. At 45,000 checkouts a second that makes 3.7 µs for a follower's 2.3.
