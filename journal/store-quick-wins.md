# The store's changes that need no format

## The problem

bc56b39e holds 0.43 times the checkouts of 5835c905. A model-run study of the store named four changes that need no format. On an ordinary mix the p99 was also 52 to 55 ms, where 9305d1e7 has 15 to 17, and the study saw slow answers gather while replicas seal.

## Last entries without parsing

A seal read each block again, and parsed every owner's last entry into objects, to make a cursor's digest. It now takes the fields that it has already read. Blocks that a move brings go the same way, so `forEachLastEntry` is gone, and `EventDigests` has one definition.
The study measured 8 CPU-µs a checkout for this, at 50,000 a second.

## Longer rounds, and staggered seals

The mix was 8 checkouts, 3 quotes, 5 cart edits, 2 pages of orders and 2 polls of a key, at 15,000 requests a second on `small`. Four builds ran side by side, on eight cores each of a 32-core AMD EPYC, and changed cores between three runs. The host withheld 1 to 2% of the CPU.

| Build | p99, ms | CPU-µs a request |
|---|---|---|
| 57bd8636 | 124, 110, 50 | 368, 363, 358 |
| Last entries without parsing | 109, 90, 51 | 368, 361, 359 |
| That, and rounds of up to 3 ms | 86, 86, 53 | 366, 365, 356 |
| That, and staggered seals | 85, 77, 51 | 369, 361, 356 |

Runs differ more than builds do, so [neither change](../experiments/seals-and-rounds) was kept.

**The guess that seals cause this mix's tail was wrong.** At 6,000 checkouts a second a group seals about twice in a run, and the median is already 11 to 16 ms. The nodes take 5.4 of the eight cores, beside the load generator, so the tail is that of a full machine. What takes 360 µs a request was not profiled.
The mix was also the wrong test of the rounds, since pressure had already spaced them. Both changes still need a trial at 50,000 to 100,000 checkouts a second with cores to spare.

## Not tried

Searching an entry's requests together is step 2 of [the flat store](flat-store.md).
