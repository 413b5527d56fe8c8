# The store's loop and log

## The problem

At capacity, over three replicas, the loops took 12 to 15 CPU-µs of a checkout and the log's threads 3. 5835c905 took 3 to 5, and 1.3 to 2.5. The aim was 5 and 2, with the same bytes in the log.
**One shard at capacity meets it. Three shards took 7 to 8 and 2.5 at 250,000 a second on 32 cores, and a shard at 26,000 a second takes 10 and 3.5.**

Unless noted, two gateways, pricing, a ledger, the stores and the load shared four cores of a busy 32-core Xeon, with steal under 1%. Runs of one build differ by up to 25%, so single changes are read from profiles.
Figures are CPU-µs a checkout over three replicas.

| 4,096 waiting callers | Loops before | After | Log before | After |
|---|--:|--:|--:|--:|
| One shard, 45,000 to 73,000/s | 7.5, 7.7 | 4.0, 5.0 | 1.1, 1.0 | 0.7, 1.0 |
| Three shards, 35,000 to 56,000/s | 12.3, 16.7 | 8.9, 11.1 | 2.0, 2.8 | 1.9, 2.8 |

"After" also has a cheaper parser, filters and accounts, and its higher rate shares each round among more checkouts.

## For each request

| Change | Before | After |
|---|--:|--:|
| The leader searches up to 64 writes together, with one lock, and with the misses of its filters overlapped | 2.6 | 1.8 to 2.2 |
| What reads as a flat checkout skips the leader's format gate. Other commands are walked with one reader | 0.6 | 0.1 |
| Applying parses an entry's checkouts first, and those skip the gate too | 1.3 | Under 0.1 on one shard |
| A call is not walked to see if it is a delivery, unless history is lost | 0.16 | 0 |
| The log keeps its grown buffers | 580 bytes allocated | Not measured again |
| No streams in the clock and the reply of a round | About 0.3 on three shards | Not measured again |

We could have trusted an entry's stamp, and dropped the gate from applying. But a replica then would not end at a field that a build between two releases had added. The parser gives the same saving and keeps that.

Of what is left of the search, SHA-256 of the key takes 0.3, parsing 0.4 and the filters 0.5. Deliveries are still parsed into messages and gated by the notice, for 0.3 on the leader.

## Rounds

By the table below, a round costs about 0.4 ms of CPU over three replicas whatever it carries. Only two fifths of that are in the log's threads. The rest is the loops' wake-ups, socket calls and messages.

One shard, with the loops' pressure held at 0 as on a machine with cores to spare. One run each. In the second half the other tiers' loops also gather a crowd's input.

| Rate | Rounds | Loops | Log | p50, ms | p99, ms |
|--:|---|--:|--:|--:|--:|
| 22,000 | 1 ms | 22.0 | 8.9 | 2.1 | 16 |
| | **Up to 4 ms** | 14.9 | 3.8 | 4.2 | 14 |
| | That, and the second follower fed every 10 ms | 15.9 | 3.9 | 5.3 | 21 |
| 26,000 | 1 ms | 15.7 | 7.1 | 2.7 | 80 |
| | **Up to 4 ms** | 10.1 | 3.5 | 6.7 | 33 |
| | That, and a search only once a millisecond | 10.4 | 3.6 | 7.1 | 20 |
| | Up to 6 ms | 9.7 | 3.0 | 8.9 | 24 |

The p99 of ten seconds turns on one stall, so it does not tell the rows apart. The third run had a host that was 15% slower. A late follower also gives up the faster of two syncs, so it [was not kept](../experiments/store-loop), and nor was the later search.

A round's length could follow the number of requests in the last one. But 64 callers who each wait for their answer would then wait 4 ms for nobody. So a round waits one more millisecond only if the last brought 15 requests.

## The tail

- **Every replica's loop stood still for 7 to 14 ms, twice a second.** `Verdict` compared two whole reports again for each digest, and a report has 64 once a group is 65,000 entries old. Short benchmarks never get there. Timed alone, it now takes 0.2 to 0.3 ms.
- A thread that sampled any task over 5 ms found no step that recurred on a leader's loop or applying thread, in 60 s at 25,000 a second.
- In 90 s at 24,000 a second, p99 was 15 ms. The two slowest stretches, of 116 and 42 ms, were syncs that stalled in all three replicas on one shared disk. Many others overlapped followers' bursts of applying, which take 10 to 25 ms of a core once a tick. Spreading those was not tried.

## Zeros before the log

Filling a segment with zeros doubles the log's writes. In a loop of writes and syncs on ext4, as the median of three:

| Frame | Appended: CPU-µs; µs | Over zeros, with the filling: CPU-µs; µs |
|--:|--:|--:|
| 7 KB | 45; 194 | 26; 81 |
| 30 KB | 55; 170 | 48; 103 |
| 130 KB | 129; 374 | 133; 169 |
| 260 KB | 206; 572 | 269; 289 |

So zeros cost CPU only for the largest frames, at most 0.1 µs a checkout, and always halve a sync's time. They stay. But at 250,000 a second on 32 cores they are a quarter of what the disk takes, and its syncs then stall now and again. [A patch](../experiments/store-loop) would leave them out for large frames. Format 7 [writes over retired files](logged-records.md) instead.
Linux counts a whole 256 KB folio as written for each small frame, so `write_bytes` overstates the log.
