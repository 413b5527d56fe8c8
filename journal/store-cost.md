# The store against its roofline

The aims were 30 CPU-µs for a checkout over all tiers, and 18 of them for the store. **Both are missed.** Figures are from 8-core AMD EPYC virtual machines, two of whose cores ran the generator.

## The roofline

| For three replicas | CPU-µs | From |
|---|--:|---|
| A state machine with no restart, reads, outbox or eviction | 3.5 | A prototype, over 110 million keys |
| That, replicated and synced, behind three relays | 12.7 | A skeleton with no HTTP, elections or overload control, at 67,000 a second |
| And a gateway | about 18 | The sum of two measurements |
| TigerBeetle 0.17.8, a transfer with random ids | 37 | Its own benchmark, with 2 million accounts |

## At capacity

`capacity` on `compact`, which on 8 cores is one shard, so nothing is settled between shards. 2 million shoppers, 1 million products, fsync and the history check. 0.3.0 ran as in `bench/same-work`, in turn with 0.4.0 on each machine.

| Mix | 0.3.0: requests/s | CPU-µs | Store | 0.4.0: requests/s | CPU-µs | Store | Ratio |
|---|--:|--:|--:|--:|--:|--:|--:|
| `checkout` | 14,116 | 314 | 238 | 103,863 | 42.7 | 21.1 | 7.4 |
| | 18,796 | 225 | 169 | 109,641 | 38.4 | 18.4 | 5.9 |
| | 13,497 | 346 | 251 | 92,564 | 47.8 | 23.0 | 7.2 |
| `retail` | 35,347 | 120 | 70 | 97,874 | 47.6 | 25.4 | 2.5 |
| | 38,495 | 109 | 65 | 83,632 | 46.2 | 26.6 | 2.4 |
| | 39,127 | 114 | 64 | 87,633 | 54.3 | 29.2 | 2.1 |

The first row of each mix is c1fdfd6f, and the others are a little before b51b776c. On the first machine, 621b60f9 took 46.1 for a checkout, and its store 23.6. The generator takes 9 or 10 for a request.

0.3.0 is at its worst here: one replica holds all 2 million shoppers, and its search stops at a hiccup. On 32 cores with three shards it took 188 to 267 ([results-0.4.0.md](results-0.4.0.md#capacity-beside-030)).

## The profile

Two shards at 70,000 checkouts a second, with half of the credits crossing. The kernel's count for each thread over 10 s, in CPU-µs a checkout. The causes are async-profiler's shares at 621b60f9.

| Thread | 621b60f9, two runs | c1fdfd6f | Of which |
|---|--:|--:|---|
| Applying | 13.2, 13.1 | 13.0 | Waiting for memory 2.5, settlement 3.2, parsing 1.8, the cache of accounts 1.7, packing the record 1.6 |
| The loop | 10.5, 11.6 | 12.0 | Polling, reading and writing sockets 3, Raft 1.4, taking and answering calls 1.8 |
| The log | 4.3, 4.7 | 5.0 | Syncs, two thirds |
| Filling the spare segment | 3.6, 3.3 | 2.5 | The kernel finding and clearing pages |
| Flushing and merging | 4.5, 3.9 | 3.2 | |
| Compilers, scrub, collector | 3.7, 1.9 | 2.8 | |
| All | 40.1, 38.7 | 38.5 | |

No function of ours has 3%. The loop and the log are mostly a cost for each round, so they fall as batches grow: with one shard at 100,000 a second the whole store takes about half as much.
And since [batching follows pressure](batching.md), a cluster spends on rounds whatever CPU it has. Reaching 18 with settlement would take fewer threads on a round's path, and credits that are not parsed and recorded twice.

## What each change gained

| Change | Measured by | Before | After |
|---|---|--:|--:|
| Huge pages for the filters | `bench/state`, a checkout on one replica, side by side, one run | 4.0 | 4.0 |
| And for the caches, taken 6 MiB at a time | The same | 4.0 | 3.6 |
| The spare segment made from a retired one | Its thread, above. Reuse begins at 256 MiB, which these logs had just reached | 3.3 to 3.6 | 2.5 |
| The same, on a log that had long been full | Its thread, at about 200,000 a second on three machines | | 1.2 |
| No tombstone for a row that is not there | `bench/endpoints`, removing an absent line from a full cart: CPU over 0.3.0's | 1.2 | 0.5 |

Each scan of the cart had passed over every such tombstone in the write buffer.

## Cart edits

`retail` had been only 1.2 times as cheap as in 0.3.0, at a fixed 50,000 a second, and we blamed cart edits. At capacity it meets its aim as it is. Edits are a fifth of its cost, so no typed command was built.
Two cheaper attempts gained too little to keep. CPU-µs an edit, on one replica, side by side:

| | Before | After |
|---|--:|--:|
| [Rows parsed only when asked for](../experiments/cart-edits/rows-in-place.patch) | 15.2 | 15.3 |
| [Prefetching heads, filters and the flush](../experiments/cart-edits/prefetch.patch) | 14.0, 12.3, 12.2 | 13.6, 11.5, 12.0 |

A write that changes nothing still keeps its key and its expiry for a day. Removing an absent line from a cart of 16 KB stored 280 bytes on each replica, where 0.3.0 stored 14,049 (5,000 removals each).

## A hundred million keys

`bench/state fill` gave three shards 33.4 million keys each, and stored 20 million shoppers, in 15 GB and under 3 minutes. Three machines ran `compact`'s 6/3/3/9 nodes, and a fourth the load. In the order run:

| Store | Capacity | Most served in full for 10 s; p99 | CPU-µs at 210,000 to 235,000 a second |
|---|--:|--:|--:|
| Full, 20 million shoppers | 58,400 | 240,500; 154 ms | 77 to 81 |
| Empty, 2 million | 129,800 | 256,900; 161 ms | 67 to 68 |
| Full | 92,200 | 232,900; 207 ms | 72 to 79 |

So a full store serves within 10% as much, for about 15% more CPU. **By the limit of 50 ms at p99 it misses the aim of 20%.** That limit was near at almost every rate, in both stores, and the hosts were taking a tenth of the machines' CPU when we looked;
and the second full run all but filled its disks. We cannot say how much of the difference is the store's. A second empty run was lost to a mistake in our script. The first full run's history was checked, with nothing wrong in 12.5 million writes.

The scrub took 4 to 5 µs of the full store's cost, since its first pass lasted the whole run. It rests ten times as long.

A replica with a heap of 1 GiB stayed under 1,240 MiB under load, and reached 1,460 while every account was read back. The cluster took writes 0.9 to 2.0 s after its launch on that data, with empty logs.
[cold-store.md](cold-store.md#a-full-store) has its restart under load.

The cache of accounts was doubled for this, to hold 8 million. A shard with more active accounts than that still falls off a cliff.

## Half of capacity

The aim was 3 ms at the median and 10 at p99. `compact` on 8 cores, at 45,000 to 50,000 checkouts a second:

| | p50, p99 in ms, for each run |
|---|---|
| A virtual machine | 3.4, 11.1; 3.2, 10.9; and 13.0, 35.8 on one that had slowed |
| Eight cores of a busy machine | 2.8, 15.2; 3.7, 14.8; 4.0, 17.2 |
| The same, [smoothed](../experiments/batching/smoothed-pressure.patch) | 3.8, 23.2; 3.9, 14.0 |
| And with the ramp from 68% to 80% | 7.0, 35.5 |

**Both are missed, narrowly on a quiet machine.**

The pressure rises with every flush and collection, so we tried smoothing the busy share before the ramp and not after. It gained nothing that these runs can show. Collections take 2 or 3 ms, and at worst 9.
