# Accounts in pages

## The problem

A flush wrote a sorted row for every account that had changed: about 0.6 for each checkout, at 1.1 µs with its merges. [Rarer flushes](account-cells.md#how-rare-a-flush-may-be) would lengthen a restart.
Of a flush in a real node, 47% was RocksDB taking the rows, 42% gathering and sorting them, and 5% the open segment.

## Options

| Option | Verdict |
|---|---|
| Cheaper rows | Half of the cost is inside RocksDB, and merges stay. Not built. |
| Work the accounts out again from sealed history | No bytes at all. But a start would read gigabytes, some of it archived. Not built. |
| Files of frozen cells beside the table | Each needs its own checksum, parity, scrub and place in the flush's atomic step. Not built. |
| **Pages of 512 accounts as rows of the table** | All that comes with the table. Chosen. |

From format 9 a flush walks the changed cells in the order of memory, and packs each in about 17 bytes. Such a cell cannot be evicted until it has a row. A start loads the pages, oldest first.

**Nothing but a start reads a page.** A checkpoint, a scan and a stop write rows for all paged accounts, and delete the pages in the same step. So snapshots, backups, digests and `books` are as they were, and `SavedState` refuses to give balances from a folder that has pages.
A flush also writes rows if the pages would pass 3 million accounts, if a sixth of the cells are out of date, if few have changed, or if an account was written as a row (a move, a carry, no cell), which an older page would undo.

## Measured

AMD EPYC cores, with other work on the machine's other cores. Each row is one run.

| | Before | With pages |
|---|--:|--:|
| `bench/state groups` with 18 million checkouts, side by side: flushes, CPU-ns a checkout and replica | 358 | 171 |
| Its merges, with those of history's indexes, which did not change | 711 | 508 |
| Two groups on eight cores, 30 s: flushes, CPU-µs a checkout over three replicas | 1.13 | 0.21 to 0.26 |
| Their merges | 1.59 | 0.47 to 0.64 |
| Bytes that both wrote | 268 | 150 to 192 |

The cluster's runs are not alike: the first had 70,000 checkouts a second, and the three others 100,000, with other changes too. Each met the one merge of a million new products, which is most of what merges wrote. The later three can have met hardly any flush of rows, so add about 0.4 µs (calculated).
The bytes fell by less than the two thirds that I wanted. A flush's pages are 7 to 10 MB, and the open segment's part was often more.

Beginning a flush holds up applying for 0.5 ms, and ending one for 0.3 ms (up to 7 ms the first time).

## What it costs

- **A start after a crash loads up to 3 million accounts.** 2.4 million took 0.42 to 0.55 s. The first commands then find them in memory: in `bench/state replay`, opening and 32 MiB took 1.6 and 1.75 s, against 1.5 and 1.7. All 192 MiB took 3.2 and 3.3 s against 2.4 and 2.7, but they now hold 16% more checkouts, and the seals that a restart waits for were slower then.
- **A checkpoint's and a scan's flush are larger:** up to a third of the cells, in the background. At first a checkpoint that met a flush made applying wait for its own as well. Now it waits only for the one that it met.
- Where no shopper returns between two flushes of rows, pages only add their own cost. That was not measured.

`AccountsTest` holds pages against a map through crashes, also into a smaller cache. `PagedAccountsTest` covers checkpoints, scans and stops.
