# Where the time goes

The main job at full size on one machine: checkouts on `compact` (6 gateways, 3 pricing nodes, 3 ledgers, 9 stores), 2 million shoppers, and 1 million products with a Zipf skew of 0.9.
The machine is virtual, with 32 AMD EPYC cores. The nodes have 24 and the generator 8. The target is 600,000 a second at 30 CPU-µs.

## Method

`bench/phases/run 120000 160000 190000` warms a new cluster for 30 s, and holds each rate for 12 s. **Every column is one run, and no history was checked.**

| Figure | Source |
|---|---|
| Rate and latency | The generator, for each 2 s |
| Phases | The nodes' spans, of about 450 requests a second. A tier's time is its span less the next tier's, so it includes the hop. The store's includes its round, both syncs and applying, which no span divides. |
| Running, and waiting for a core | `schedstat` of each thread, every 100 ms |
| On disk | The share of those samples in state D |
| Kernel work, and syncs | `perf`: stacks at 99 Hz, and each `fdatasync` |
| Pauses | Each JVM's log of safepoints |

The observer takes 0.3 of the generator's cores. With tracing on, every request passes a proxy in its gateway. Its frames are 2% of that tier's profile.

**The limit.** A skeleton of three relays and three replicas took 12.7 CPU-µs a request, and a gateway's HTTP, JSON and token take 5.3 in `bench/gateway/run`. That makes an estimated floor of 18 µs, or 1.3 million a second on 24 cores.
The disk writes 2.1 to 2.8 GB/s in bursts of 4 GB (`dd`, direct).

**A new virtual machine's first run is slow.** In four of them, it waited 55 to 525 s for the host's CPUs, and each time longer than any later run. We suspect the first touch of the machine's memory.
Filling the memory once beforehand left 4, 32, 64 and 252 s, so it is no sure cure. The table of 0.5.1 is from a first run without that, and those of later commits are not.

## 0.5.1 (309f02a3)

| Offered a second | 120,000 | 160,000 | 190,000 |
|---|--:|--:|--:|
| CPU-µs; times the floor | 136; 7.6 | 112; 6.2 | 101; 5.6 |
| Gateway; pricing; ledger; store | 31; 12; 10; 83 | 25; 10; 8; 69 | 23; 8; 7; 64 |
| Cores busy: nodes; generator; stolen by the host | 16.9; 2.9; 0.7 | 18.4; 3.1; 0.3 | 19.7; 3.1; 0.4 |
| p50, ms | 11 | 21 | 46 |
| p99 of the best and worst 2 s | 56 to 82 | 92 to 285 | 126 to 291 |
| Typical request: gateway; pricing; ledger; store | 1.1; 1.1; 1.2; 6.0 | 1.9; 2.1; 2.3; 12 | 3.2; 3.9; 5.2; 25 |
| Mean of the slowest 1%, likewise | 4; 7; 30; 37 | 16; 51; 37; 160 | 15; 33; 41; 163 |
| Of that, with the group's leader paused | 25 | 61 | 49 |
| Median and worst node's p99: gateway | 5, 6 | 27, 36 | 28, 29 |
| Pricing | 6, 8 | 57, 64 | 48, 75 |
| Ledger | 26, 31 | 45, 63 | 50, 52 |
| Store | 34, 35 | 129, 171 | 119, 199 |
| A leader's syncs a second; p50; p99 | 326; 0.6; 5.7 | 161; 0.7; 7.4 | 102; 1.0; 8.3 |
| Stores' time in pauses; the longest, ms | 3%; 50 | 6%; 72 | 6%; 69 |

With so few nodes, the 90th percentile is the worst. The capacity search finds 166,000 for this build, since it needs only one good spell of 10 s.

Percent of each thread's time at 190,000:

| Thread | Computing | Sockets | Other kernel | On disk | No core | Asleep |
|---|--:|--:|--:|--:|--:|--:|
| Generator | 25 | 4 | 2 | 0 | 7 | 62 |
| Gateway | 58 | 8 | 2 | 0 | 5 | 27 |
| Pricing | 37 | 8 | 2 | 0 | 12 | 41 |
| Ledger | 33 | 5 | 2 | 0 | 10 | 51 |
| Leader's loop | 56 | 3 | 2 | 0 | 10 | 29 |
| Leader's log | 1 | 0 | 2 | 8 | 9 | 81 |
| Leader's apply | 48 | 0 | 1 | 0 | 6 | 45 |
| Follower's apply | 44 | 0 | 0 | 0 | 4 | 52 |

**The machines are busy, and with our own code.** No thread is full, and no node stands out. Goodput stops growing at about 20 of 24 cores. Other processes, standbys included, took under 0.1.

**The last requests were last because of the store's background work, and the collections that it causes.** During the slowest 1% at 120,000, their group spent 1.2 cores on sealing (usually 0.5), 0.6 on flushing (0.2) and 0.4 on merging indexes (0.05).
At 160,000 it was 0.8 on merging (0.3). All three replicas do these at the same entry.

**Past the limit, pauses feed on themselves.** A young collection copies the calls in flight, and a pause leaves more in flight. At 200,000, pricing nodes and ledgers stood still for 8 to 15% of the time, typically for 42 to 87 ms. Median latency then stays near 250 ms.

### What was tried

| Change | p99 by 2 s at 160,000 | At 190,000 |
|---|--:|--:|
| None | 92 to 285 | 126 to 291 |
| Young generations of 768 MiB for 128, behind the gateways | 28 to 46 | 30 to 131 |
| Data in memory | 29 to 45 | 54 to 146 |
| Seals, flushes, merges and C2 only on idle cores (`chrt --idle`) | 36 to 98 | 118 to 207 |

Only the first of these runs lost over 0.1 cores to the host, so the table flatters every change. A repeat without change, which lost 0.7 to 1.2, gave 44 to 220 and 49 to 231, at 113 and 99 CPU-µs.

| Gateways, pricing, ledgers, stores | Good at 200,000 | Cores stolen |
|---|--:|--:|
| 6, 3, 3, 9 | 88% | 1.6 |
| The same, with `turn_pause: 1ms` | 74% | 0.5 |
| 4, 2, 2, 9 | 75% | 4.3 |
| 5, 2, 2, 12 | 96% | 0.2 |

These do not rank the shapes. Besides the steal, the disk stalled at times, with syncs of 100 to 530 ms.

## After the flat store (131fdef2)

| Offered a second | 250,000 | 290,000 | 330,000 |
|---|--:|--:|--:|
| Good | 100% | 100% | 93% |
| CPU-µs; times the floor | 65; 3.6 | 61; 3.4 | 63; 3.5 |
| Gateway; pricing; ledger; store | 17; 5.6; 5.5; 36 | 17; 5.2; 5.2; 34 | 19; 5.2; 5.1; 33 |
| Cores busy: nodes; generator; stolen by the host | 16.6; 3.6; 0.04 | 18.0; 3.8; 0.04 | 19.6; 4.4; 0.04 |
| p50, ms | 19 | 26 | 120 |
| p99 of the best and worst 2 s | 30 to 291 | 40 to 61 | 124 to 582 |
| Typical request: gateway; pricing; ledger; store | 4.2; 3.6; 2.7; 7.1 | 5.1; 4.4; 3.3; 8.7 | 16; 10; 9; 37 |
| Mean of the slowest 1%, likewise | 16; 38; 18; 190 | 9; 11; 9; 24 | 32; 32; 45; 386 |
| Of that, with the group's leader paused | 8 | 1 | 23 |
| Median and worst node's p99: gateway | 26, 32 | 12, 14 | 71, 83 |
| Pricing | 25, 49 | 11, 12 | 60, 124 |
| Ledger | 20, 30 | 9, 10 | 55, 84 |
| Store | 135, 205 | 23, 23 | 315, 358 |
| A leader's syncs a second; p50; p99; longest | 222; 0.8; 8; 90 | 184; 0.9; 7; 13 | 83; 1.4; 68; 114 |
| MB/s to the disk | 590 | 654 | 722 |

At 290,000 the store's 34 µs are applying 12.3, the loop 7.2, seals 6.2, flushes and their merges 2.8, the log and its zeros 2.2, compiling 1.5 and index merges 0.9. Percent of each thread's time:

| Thread | Computing | Sockets | Other kernel | On disk | No core | Asleep |
|---|--:|--:|--:|--:|--:|--:|
| Generator | 35 | 3 | 2 | 0 | 2 | 58 |
| Gateway | 67 | 5 | 1 | 0 | 1 | 25 |
| Pricing | 42 | 4 | 2 | 0 | 3 | 49 |
| Ledger | 42 | 4 | 1 | 0 | 3 | 50 |
| Leader's loop | 45 | 4 | 2 | 0 | 6 | 43 |
| Leader's log | 2 | 0 | 3 | 12 | 16 | 67 |
| Leader's apply | 43 | 0 | 1 | 0 | 3 | 53 |
| Follower's apply | 37 | 0 | 1 | 0 | 3 | 60 |

**Collections no longer make the tail.** During the slowest 1% at 290,000, their group spent 0.6 cores on flushing (usually 0.2) and 0.6 on merging indexes (0.1). Idle cores fell from 6 to 3, and the request's threads waited for one almost three times as much as usual.
The slowest at the other two rates came with syncs of about 100 ms.

| On 5847cb2d, at 290,000 | CPU-µs | Good | p99 by 2 s |
|---|--:|--:|--:|
| 6, 3, 3, 9 | 67 | 100% | 68 to 116 |
| 8, 3, 3, 9 | 67 | 100% | 50 to 124 |
| 8, 4, 3, 6 | 65 | 99% | 78 to 122 |
| 7, 3, 3, 9, on 131fdef2 | 64 | 95% | 55 to 377 |

With the data in memory, 386f306c served 98.8% of 340,000 on 6 gateways, whose loops were 90% busy, and 99.4% on 8. The p99s were 159 to 398 and 97 to 253 ms, but the first run lost 0.8 cores to the host.
Both took 60 to 61 CPU-µs and over 20 cores. So the disk is not the first limit, and 8 gateways will be needed next. No shape clearly wins yet, so `compact` stays.

## With the gateway's stages and the store's records (987ac3bf)

| Offered a second | 260,000 | 310,000 | 360,000 |
|---|--:|--:|--:|
| Good | 100% | 100% | 95% |
| CPU-µs | 54 | 52 | 59 |
| Gateway; pricing; ledger; store | 14.3; 5.1; 5.2; 30 | 14.2; 4.9; 5.1; 28 | 18; 5.3; 5.2; 31 |
| Cores busy: nodes; generator; stolen by the host | 14.5; 3.4; 0.02 | 16.6; 3.9; 0.01 | 20.3; 4.8; 0.02 |
| p50, ms | 17 | 22 | 137 |
| p99 of the best and worst 2 s | 29 to 40 | 37 to 59 | 275 to 1,123 |
| Typical request: gateway; pricing; ledger; store | 2.8; 3.0; 2.3; 6.0 | 3.8; 4.0; 3.1; 6.9 | 13; 15; 16; 45 |
| Mean of the slowest 1%, likewise | 6; 8; 8; 17 | 8; 9; 9; 21 | 21; 40; 97; 773 |
| Percent busy: gateway; pricing; ledger | 59; 42; 43 | 68; 47; 47 | 84; 54; 54 |
| A leader's loop; its apply thread | 51; 28 | 57; 33 | 60; 35 |
| A leader's syncs a second; p50; p99; longest | 262; 0.7; 5; 13 | 226; 0.7; 6; 24 | 65; 1.8; 59; 164 |
| MB/s to the disk | 440 | 508 | 695 |

At 310,000 the store's 28 µs are applying 7.9, the loop 7.3, seals 5.5, flushes and their merges 2.8, the log 1.7, compiling 1.6 and index merges 0.9.
At 360,000 index merges took 3.6, and syncs stalled. On another machine, without tracing, a slightly earlier build served all of 380,000 at 50 µs, with a p99 of 103 to 133 ms.

## What stands in the way of 600,000

1. **The sum of CPU.** The p99 passes 50 ms at about 17 of 24 cores, so the target needs 28 µs. The gateway, pricing and the ledger alone take 24, and no step has a large part of it.
2. **The cores.** [On a busy machine they are 1.75 times as slow](hyper-threads.md) as those on which the floor of 18 µs was timed. So the target may lie below the floor.
3. **The disk.** A checkout writes 1.6 KB over three replicas. The target would take 1 GB/s, and syncs already stall at times near 0.7. We did not find why.
4. **[Overload costs goodput](hyper-threads.md#overload).** Calls in flight lengthen the pauses again, and refusals take the gateways' CPU.
5. **The generator** takes 11 µs a request, so its 8 cores would be 85% busy. It has not been the limit yet: at 380,000 they were 55% busy.

## Capacity of 0.5.2

`bench/threads --topology compact`, alternately, on commit 35fca67e. No history was checked.

| Build | Held a second | CPU-µs | Store: apply; loop; seal | Gateway; pricing; ledger | Seconds stolen by the host |
|---|--:|--:|--:|--:|--:|
| 5835c905 | 235,782 | 63 | 14.9; 7.8 | 19.4; 7.0; 6.6 | 1,188 |
| 0.5.2 | 247,819 | 59 | 8.9; 9.3; 6.3 | 15.8; 5.6; 5.5 | 546 |
| 5835c905 | 320,096 | 56 | 12.9; 4.8 | 20.7; 5.6; 5.4 | 107 |
| 0.5.2 | 290,113 | 50 | 7.3; 7.2; 5.2 | 12.9; 4.5; 4.6 | 1 |
| 5835c905 | 352,889 | 54 | 13.7; 4.3 | 20.4; 5.3; 5.2 | 2 |
| 0.5.2 | 306,762 | 49 | 7.1; 7.0; 7.2 | 12.8; 4.5; 4.4 | 4 |

That is 0.91 times, with a tenth less CPU. **So the tail now sets the capacity, and not the sum of CPU:** the nodes used 15 of their 24 cores, and no thread was over 62% busy.
In the last run, 373,000 a second were all good at a p99 of 72 ms. The p99 then stayed between 65 and 110 ms while the search fell to 141,000, and was 15 ms in the next trial. The first run did the same.
Something that lasts for most of a minute slows the slowest requests at any rate. [It is the disk and the merges](slow-spells.md).

## With paced merges and larger heaps (3013d03d)

The same method.

| Build | Held a second | CPU-µs | Store: apply; loop; seal | Gateway; pricing; ledger | Seconds stolen by the host |
|---|--:|--:|--:|--:|--:|
| 5835c905 | 315,095 | 57 | 13.3; 5.2 | 21.2; 5.7; 5.4 | 18 |
| 3013d03d | 285,766 | 51 | 7.8; 7.7; 5.7 | 13.8; 4.7; 4.9 | 1 |
| 5835c905 | 315,059 | 57 | 13.7; 5.1 | 21.7; 5.8; 5.6 | 2 |
| 3013d03d | 289,883 | 51 | 7.6; 7.8; 5.6 | 13.8; 4.8; 4.9 | 26 |
| 5835c905 | 319,824 | 56 | 13.2; 4.8 | 20.9; 5.6; 5.4 | 1 |
| 3013d03d | 305,508 | 50 | 7.6; 7.4; 5.3 | 13.6; 4.5; 4.7 | 1 |

That is 0.92 times, so [the two changes](slow-spells.md#decision) gained nothing that this search can see. Each build met one long slow spell, in which the search fell to 131,000 and 99,000.
At its capacity each has a p99 of about 35 ms, and misses 5% higher.

## Before format 9 (478dc85e)

`bench/phases/run` on a fresh machine of family 25. The first column is one cluster, and the others are a second. No history was checked.

| Offered a second | 290,000 | 300,000 | 380,000 |
|---|--:|--:|--:|
| Good | 100% | 100% | 73% |
| CPU-µs; times the busy machine's floor of 31 | 60; 1.9 | 56; 1.8 | 74; 2.4 |
| Gateway; pricing; ledger; store | 15.9; 5.6; 5.7; 33 | 14.8; 5.2; 5.2; 31 | 30; 5.9; 5.9; 31 |
| The store's: apply; loop; seal; table; indexes; log | 9.4; 8.0; 6.7; 3.6; 1.3; 1.5 | 8.8; 7.8; 5.9; 3.4; 0.9; 1.6 | 8.9; 7.3; 7.4; 2.8; 1.5; 0.9 |
| Cores busy: nodes; generator; stolen by the host | 18.0; 4.2; 0.7 | 17.1; 3.9; 0.1 | 20.7; 5.1; 0.1 |
| p50, ms | 27 | 24 | 151 |
| p99 of the best and worst 2 s | 50 to 212 | 38 to 53 | 396 to 648 |
| Gateways' time in pauses; the longest, ms | 1.6%; 33 | 1.1%; 12 | 18%; 89 |
| A leader's syncs a second; p50; p99 | 163; 1.0; 8.3 | 198; 0.8; 6.6 | 78; 1.2; 10.5 |

At 290,000 the disk took 517 MB/s. A typical request spent 5.1 ms in its gateway, 5.3 in pricing, 4.3 in the ledger and 9.9 in the store, and the slowest hundredth 34, 41, 33 and 62.

| Percent of a thread's time at 290,000 | Computing | Sockets | Other kernel | On disk | No core | Asleep |
|---|--:|--:|--:|--:|--:|--:|
| Gateway | 64 | 6 | 2 | 0 | 1 | 26 |
| Pricing; ledger | 45; 46 | 4; 3 | 1 | 0 | 5 | 44; 45 |
| Leader's loop | 51 | 4 | 3 | 0 | 8 | 35 |
| Leader's log | 1 | 0 | 3 | 13 | 13 | 69 |
| Leader's apply; a follower's | 35; 27 | 0 | 2; 0 | 0 | 4; 3 | 60; 69 |

The slowest were last because their threads had no core: the host took 3.5 cores then, and their group was sealing. At 380,000 the gateways were full, started their I/O threads, and so cost twice as much.
**The machines are busy, so each needs less to do.** The p99 passes 50 ms at about 17.5 cores, which makes 440,000 a second a matter of 40 µs.

The compiler's flags were tried once more, one cluster each, while the host took 0.2 to 1.6 cores:

| At 300,000 a second | CPU-µs | Of that, compiling in the stores |
|---|--:|--:|
| As shipped | 55.9 | 1.6 |
| The usual inlining | 68.5 (overloaded) | 4.2 |
| That, and the usual loop optimisations | 60.9 | 4.7 |
| All of the JVM's defaults | 57.3 | 4.3 |
| Only the usual trap limits | 53.5 | 1.6 |

I had hoped for the 15% that the front tiers gain side by side. Compiling eats it for the first minutes, and the 4% of the trap limits are paid for [at the first fault](first-fault.md). The flags stay.

## With format 9

All runs are single ones on machines of family 25, with 8 gateways, and no history was checked. Three runs from which the host took 4 to 13 cores are left out.

| Build | 93c8f0ed | a7e212ea | e1901253 |
|---|--:|--:|--:|
| Method | `bench/phases/run`, a new cluster | The search for capacity | A fixed rate, after 60 s |
| Offered a second; good | 380,000; 89% | 353,000; 100% | 380,000; 100% |
| p50; p99, ms | 237; 334 to 619 | p99 46 | 22 to 26; 45 to 79 between spells |
| CPU-µs; times the floor of 31 | 58; 1.9 | 47; 1.5 | 44; 1.4 |
| Gateway; pricing; ledger; store | 18.4; 5.0; 5.3; 29 | 12.1; 3.9; 4.2; 26.8 | 12.1; 3.9; 4.4; 23.7 |
| The store's: apply; seal; loop | 9.2; 8.2; 5.9 | 9.0; 7.0; 6.3 | 8.1; 5.3; not read |

The last column has no table of phases. At 330,000 a second on a7e212ea, loops waited for a core 2 to 5% of the time, 7 of the nodes' 24 cores were idle, and 170 s passed without a spell of the product's own.

**The first column nearly misled us.** Each part had gained on eight quiet cores, and the sum had gained nothing. Denser bytes cost instructions, and on a full machine time follows instructions, since a sibling thread already fills the waits for memory.
The first packed blocks also wasted three hashes a checkout. The [log](dense-log.md), the [blocks](packed-blocks.md) and the [merges](rolling-merges.md) have their own pages.

### Sharing the cores, again

In that first run a leader's loop waited for a core a quarter of the time, so I tried [`place.py`](../experiments/placing-threads/place.py) again, now counting a follower's applying as background. At 330,000 a second, three rounds of 6 s:

| | Median p99 by 2 s, ms | Worst |
|---|--:|--:|
| As shipped | 40 | 45 |
| Background under `SCHED_IDLE` | 43 | 124 |
| Background nicer, and short slices for the rest | 52 | 67 |
| Background on a third of the cores | 60 | 299 |
| The same, and nothing else there | 44 | 205 |
| Seals, flushes, merges and compilers alone on a quarter | 36 | 45 |

The waiting was a result of overload, and not its cause. The last row's gain is within what the first varies by, so nothing was kept.

### Shorter turns

With cores idle and a median of 22 ms, a checkout mostly waits for turns and rounds. [A patch](../experiments/shorter-turns) changed them in one cluster at 380,000 a second, twice for 6 s each. Periods within a spell are left out.

| Turn; under full pressure; longest round, ms | p50 | p99 by 2 s | Cores |
|---|--:|--:|--:|
| 1; 2; 8, as shipped | 22 to 26 | 47 to 79 | 16.8 |
| 1; 1; 8 | 17 to 18 | 35 to 44 | 16.7 |
| 1; 2; 4 | 22 to 25 | 45 to 56 | 17.3 |
| 1; 1; 3 | 16 to 19 | 42 to 67 | 16.8 to 17.7 |
| 0.5; 1; 3 | 15 to 19 | 37 to 62 | 18.1 |
| 0.5; 0.5; 2 | 13 to 16 | 32 to 59 | 17.8 to 18.2 |

Turns that pressure does not lengthen save 5 ms at no visible cost. That was not kept yet, since it has not been drilled under overload.

### What stands in the way of 440,000

1. **CPU.** 44 µs would fill 19.4 of 24 cores, and the p99 passes 50 ms near 17. Applying, sealing and the stores' loops take about 19 of the 44, and each profile is flat. The next large step is to seal on one replica.
2. **Spells of 6 to 10 s remain near the limit.** The run at 380,000 had three in 96 s, with medians of 30 to 134 ms and nothing stolen. The constants were changing meanwhile. We did not trace them.
3. **A new cluster compiles for 30 s,** and serves [about half](goodput-past-the-limit.md) of its capacity at first.
