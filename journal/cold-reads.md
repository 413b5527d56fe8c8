# Cold data is fetched off the applying thread

## The problem

One thread applies a shard's checkouts and answers its reads, and it read the disk itself. A page of 500 old events is over 500 reads. An old refund
searches every run of an index, on all three replicas. With the page cache evicted, 32 readers and 500 refunds a second took the checkouts' p99 from about 10 ms to 330 or more.

## Options

| Option | Verdict |
|---|---|
| Answer reads on other threads, from a snapshot | Write buffers, caches and heads would all have to become safe for threads, on the checkout's path. |
| Put a cold command off while applying | Replicas would differ in what is cold, and so in the order. |
| Let the applying thread try each write before it is proposed | Exact, but every checkout would cross threads twice more, and wait behind the entries before it. Not built. |
| Only warm the page cache | The applying thread would still search and unpack, and it would not carry over to an archive. |
| **Fetch into memory, and leave all logic where it is** | Chosen. |

What is fetched never changes: a record at a position, a search of one run, a chain of events, a block of RocksDB. So a fetch cannot make an answer stale, and one that is
late, lost or wrong about what is needed costs only time.

- **A read** runs with the files closed to it. A miss ends it with the fetches that it needs, and afterwards it takes a new read round. RocksDB's part is
  its block-cache tier. Older sources of RocksDB return "found" and no value from that tier on a miss, and newer ones `Incomplete`; `FetchTest` would notice the former.
- **A write** is looked at on the loop, by the filters and by an unsynchronised glance at the caches' indexes. If it is cold, it waits before it enters the log.
- **A follower** must apply in order whatever happens. It would fall behind a leader that reads with 28 threads, so it fetches for a whole job at once, but only
  for 10 s after the disk has been in its way. Always doing so would cost each follower the 1.5 µs below.
- **Refusals.** A gate lowers its limit for `overloaded` and `unfair`, and refunds share the checkouts' gate. So a refund that finds its lane behind gets an answer, which the
  ledger turns into `order_not_settled`. A new code would have been truer, but a gateway of the last release would not know it.

## Numbers

One shard, one node of each other tier, all six on three cores of a shared virtual machine, and the load on a fourth. The store had 3 million orders of 1,000 merchants, and its files were evicted from
the page cache every 50 ms. Checkouts arrived at random, 10,000 a second, a quarter of them for four merchants. Beside them ran 32 readers of pages of 500, and 500 refunds a second
of random old orders. Each figure is from 8 s, after 16 s of the same load. The generator was a small HTTP/2 program that is not in this repository; it counts statuses, and does not check bodies.
"Old" is 5835c905, and the runs alternated.

| | Old | New |
|---|---|---|
| Checkouts alone, p99 in ms | 9.1, 29.0 †, 26.8 | 11.1, 10.8, 10.6 |
| Beside the cold load, p50 | 196, 463 †, 127 | 9.7, 9.0, 9.0 |
| Beside the cold load, p99 | 329, 1,631 †, 375 | **35.4, 34.7, 28.7** |
| Checkouts that failed, of 80,000 | 50, 50,619 †, 333 | 0, 0, 0 |
| Refunds, p99 | 329, 999 †, 364 | 42, 39, 35 |
| Pages a second | 4, 3 †, 7 | 38, 40, 44 |

† Another process took up to a quarter of the cores. An earlier run of the old build, with less warming, served only 353 checkouts a second.

**The goal, twice the usual p99, is missed: it is 2.7 to 3.2 times.** The disk no longer stops the shard: the leader's applying thread made 32 to 70 reads of history in a whole run, start included. What is left seems to be CPU.
Cold work takes about one of the three cores, at 25 µs for each read of a page, and busy cores make the loops batch. A plain busy loop on one core, with no cold work, gave 23 ms in one run
and 116 in another. Readers alone gave 18.5 ms and refunds alone 16.1, against 9.4 (one run). A machine with cores to spare was not tried.

Steps, by the p99 beside the cold load:

| | ms |
|---|---|
| Fetches, with two threads for pages, and less warming | 67. Readers got 16 pages a second, and most were refused. |
| Four threads for pages | 56, 59 |
| Pages and followers keep to a quarter of the CPUs | 32, and the three above |

I expected the readers to be the larger harm. It was the refunds (37 ms against 26, before confining), probably because both followers fetch 50 ms of them in one burst.

### The warm path

From `bench/state`, before and after this change alone, three runs each:

| CPU-µs for a write | Before | After | And on the leader's loop |
|---|---|---|---|
| Checkout, with its share of deliveries | 4.0, 4.0, 3.9 | 3.8, 4.0, 3.7 | 1.4, 1.5, 1.4 |
| Cart edit | 9.7, 9.8, 11.2 | 9.9, 10.6, 9.0 | 2.8, 2.9, 2.6 |

That is about 4% of a checkout's 35 to 43 µs. Looking at a turn's writes together would let their cache misses overlap; it was not tried. Whole clusters at 50,000 a second took 43, 32 and 35 µs
before and 49, 48 and 38 after, but "after" also has the digest and its scan, and other work took up to half of the cores in four of those runs.

Until a start has loaded the filters, every checkout goes through a fetch. Its effect on recovery near capacity was not measured.

## What went wrong

A stopping leader refused the writes that were waiting for a fetch, and `ReplicaTest.aStoppingLeaderLeavesNoWriteUnknown` failed. It now gives them up to a second before it hands over.

## Tests

`FetchTest` fetches for each kind of request, empties every file, and requires the same answer. `BlockedDiskTest` blocks all fetches of a real group's leader, and requires
that checkouts go on, that a flood is refused, and that the leadership leaves. `LookAheadTest` covers followers.

## Pages still held the thread

Fetches took the disk off the applying thread, but a job still answered all its reads before the next job's entries. A page of 100 orders takes milliseconds, and a calm limit lets some 300 come at once.
That looked like a stall to the checkouts. Now the reads that no write waits for get 4 ms of each job, and the rest go first in the next. They keep their confirmed round, since a new one would cost a round trip between sites for each 4 ms.

| `history-readers`: 4,800 checkouts and 6,400 pages a second, on four cores, one run each | Checkouts finished | Their p99 |
|---|--:|--:|
| bc56b39e | 96.2% | 824 ms |
| With the 4 ms | 100% | 78 ms |

Both served only a few hundred pages a second. An import of 11,000 prices a second that stopped dead cost no checkout on bc56b39e either.
