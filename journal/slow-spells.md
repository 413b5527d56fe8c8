# Slow spells near capacity

## The problem

[The search for capacity](where-the-time-goes.md#capacity-of-052) met spells in which the p99 was 65 to 110 ms at any rate, with cores to spare.
`bench/phases/run --timeline` shows each 2 s apart. All figures are of `compact` on 32 virtual AMD EPYC cores, from single runs, and no history was checked.

## Three causes

**The disk stalls about every 30 s.** Three runs at 300,000 to 420,000 a second each met two stalls. The first began 30 to 38 s after the load, and lasted 14 to 18 s.

| | Between stalls | In a stall | Data in memory |
|---|--:|--:|--:|
| p99 of the logs' syncs, ms | 6 to 12 | 43 to 414 | 0 |
| MB/s to the disk | 480 to 930 | 350 to 580 | 0 |
| p99 at 300,000 a second, ms | 122 to 164 | 214 to 1,697 | 30 to 65 |

The time that discards took rose twentyfold in a stall, so I blamed deletions. But in [a program that only writes and syncs](../experiments/disk-stalls/stalls.py), periods without any deletion stalled alike.
(That run shared the machine with a build and with the first touch of its memory.) The period suggests the host's own writeback, which a guest cannot see.
A cluster that wrote about 400 MB/s had no such stall in 56 s. A checkout writes 1.7 KB over three replicas: 0.57 of log, 0.67 of seals and 0.48 of flushes and merges.
**This is not mended.** It needs fewer bytes, and so a new format, or a disk for each replica.

**All replicas merge their indexes at once.** Even shards fill alike, so after about 19 million checkouts all nine replicas begin their first merge of merged runs. For 8 to 12 s that took up to 3.4 cores and about 200 MB/s more.
With the data in memory, the p99 was 45 to 65 ms meanwhile, and 30 to 36 afterwards. On disk, the second stall of each run came with this merge.

**Collections.** At 350,000 a second, gateways stood still for 2.7% of the time, pricing for 1.6% and ledgers for 1.4%, typically for 10 to 15 ms. The slowest 1% of requests spent 60 ms in pauses.

## What was tried

[`place.py`](../experiments/placing-threads/place.py) changes how the cores are shared every 8 s on one cluster, at 345,000 a second with the data in memory. These are the p99s by 2 s of its second round, in ms.
The first cluster lost 56 s to the host and the second 1 s, which flatters the larger heaps.

| | Heaps of 1 GiB | 2 GiB, and 512 MiB young in gateways |
|---|--:|--:|
| No other change | 139 to 330, while the host took 0.6 cores | 46 to 61 |
| Seals, flushes, merges and compilers under `SCHED_IDLE`, on any core | 68 to 81 | 49 to 56 |
| No tier nicer than another | 72 to 91 | 50 to 53 |
| Time slices of 0.3 ms behind the gateways | 56 to 86 | 43 to 52 |
| A core of its own for each gateway's and leader's loop | 457 to 639 | 310 to 746 |
| The same, with the background under `SCHED_IDLE` on any core | 92 to 141 | 61 to 107 |

Leaders' loops had waited for a core for up to 30% of the time while cores were idle, so I expected pinning to win. It strands the idle part of each pinned core, and the other loops then wait 30% of the time.

| Gateways, pricing, ledgers, stores; data in memory | Good at 340,000 | p50, ms | Seconds stolen by the host |
|---|--:|--:|--:|
| 6, 3, 3, 9 | 98% | 21 | 72 |
| 8, 4, 4, 9 | 100% | 84 | 19 |
| 8, 4, 4, 12 | 100% | 94 | 139 |
| 8, 4, 4, 9, with the parallel collector behind the gateways | 99% | 147 | 107 |

More nodes served all of 390,000, which six gateways did not, but at about twice the latency that the search allows. With 6 stores, 350,000 was far too much. So the layout stays.

## Decision

[Rolling merges](rolling-merges.md) have since replaced the second of these.

- `compact` got heaps of 2 GiB, with young generations of 768 MiB, and 256 in a gateway. **That was undone:** capacity did not rise, a busy node held more memory, and no stall had been drilled with it.
- A merge of runs that has lasted 0.3 s works for a seventh of the time (`MergeRests`), unless a second is under way. So no merge waits the longer for its turn.

Neither was timed by itself as built: the host took about ten cores from the runs that were meant to. Together they [left the capacity as it was](where-the-time-goes.md#with-paced-merges-and-larger-heaps-3013d03d).
