# Accounts in cells, and rarer flushes

Step 1 of [the flat store](flat-store.md). No format changed.

## The problem

Each posting parsed its account's row from a cache, wrote it back, and put it into the write buffer. A flush followed every seal, which is 16 MiB of history.
With accounts knocked out, the store took 8 to 10 CPU-µs less for a checkout, over three replicas.

## Where a cell lies

| Option | Verdict |
|---|---|
| Cells are the slots of the hash table: one miss | Not built. All its memory is touched from the start, or it must grow while a flush reads it. A third stays empty. And the leader's loop would read the lines that the applying thread writes. |
| A ring, to whose head a cell moves at its first change after a flush | Not built. It needs no lists, but fills with dead copies: with 7 million accounts in 8 million cells, a third would miss (calculated). |
| **Dense cells behind an index of 8-byte entries** | Two misses, each overlapped with its batch's. Memory is taken as it fills, as before. |

The index also settles how a flush and applying share cells. The design had one of the two threads copy each changed cell, which needs a stamp in the cell and fences.
Now a flush *freezes* the changed cells and reads them where they lie. An account that changes meanwhile moves to a new cell. Beginning and ending a flush take the applying thread about 1 ms together.

Applying never waits for a cell. An account that gets none is written as a row, as before. That one path also serves carries, rows that a move brings, and names chosen to collide.

A cell holds 36 bytes of name. Leaving out `shopper:` makes room for a UUID and for held money, without packing.

## Measured

Nanoseconds for a checkout's two postings, on one replica with only the table: 667,000 shoppers chosen evenly, and 7,000 merchants with skewed sales.
The machine's load was 30 to 56 on 32 cores, so only neighbouring rows compare. Steal was not recorded.

| | Checkouts between flushes | Apply | Flush | Merge | Runs |
|---|--:|--:|--:|--:|--:|
| Rows | 100,000 | 1,156 | 1,058 | 556 | 1 |
| Cells | 100,000 | 645 | 958 | 580 | 1 |
| Cells | 600,000 | 578 | 655 | 292 | 1 |
| The same, later | 600,000 | 484 to 568 | 561 to 672 | | 3 |
| **Fewer reads of a cell; keys sorted as numbers** | 600,000 | 381 to 401 | 500 to 535 | | 3 |
| And direct buffers for RocksDB's writer | 600,000 | 351 to 409 | 520 to 554 | | 3 |

In a cluster of one shard on four cores, with the same owners, a minute at full load gave these CPU-µs a checkout over three replicas. The builds differ in much else, and each ran once: the machine's load was 99 for the first and 31 for the second.

| | Checkouts/s | Flush | Merge | Parity |
|---|--:|--:|--:|--:|
| 0.5.1 | 28,000 | 4.5 | 1.9 | 1.5 |
| 98fdbbb4 | 59,000 | 1.5 | 0.4 | 0.3 |

That minute had too few flushes for merges to reach their steady cost.
- **We expected applying to wait for memory. It was bound by instructions.** With 7,000 shoppers, all in the processor's cache, it still took 414. Each read of a buffer checks its bounds and its arena, and a posting made about 30. It now makes about half as many.
- **Cells alone do nothing for the flush.** A shopper seldom returns within 100,000 checkouts, so a row is written for nearly each.
- Of a flush, 33% is RocksDB building the table, 24% the call into it, 20% making rows, and 14% sorting. Reading the file back takes 2%.

## How rare a flush may be

`bench/state replay`: one shard of three, with 190 bytes of commands for a checkout, in a new process without the AOT cache. Two runs, which agreed within 10%. The last two columns are calculated from the first table, for flushes at three quarters of the limit.

| Limit of commands | Checkouts | Applied again in | Rows for a checkout | Flush and merge, three replicas |
|---|--:|--:|--:|--:|
| 32 MiB | 177,000 | 1.3 s | 0.91 | 3.3 µs |
| **128 MiB** | 706,000 | 3.0 s | 0.69 | 2.5 µs |
| 256 MiB | 1,410,000 | 4.8 s | 0.50 | 1.8 µs |
| The design's | 3,000,000 | About 9 s | 0.29 | 1.1 µs |

**The design's estimate was wrong:** 3 million records in 3 s needs the prototype's speed. A crash of every node at full load only just kept its promise of 15 s, so the limit was 128 MiB, until [records](logged-records.md) allowed 192. The log keeps 256 MiB in any case, so it does not grow.

Bytes alone bound nothing on a slow machine. In a drill on four overloaded cores, without the AOT cache, all six stores were killed at 8,000 requests a second. Goodput was back after 15.3 s, of which about 10 went to starting and 2.5 to applying.
Since then a flush is also due once applying has taken 2 s. That drill was not run again.

A replica flushes at 54 to 100% of the limit, drawn each time, and draws the width of each merge. A scan makes all flush after one entry, so each then waits up to 1.2 s before it writes.

A larger flush would have stopped applying for longer at a backup's cut or a snapshot. Those now wait only if they meet a flush under way.

## What is left

The cost and the restart pull against each other only because a flush makes sorted rows. Format 9 [saves frozen cells in pages](account-pages.md), and makes rows far more seldom.
