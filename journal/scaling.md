# What sets the tail on many machines

**Problem.** Release 0.2.0 held 78,000 checkouts a second within a p99 of 50 ms on three machines, and 77,600 on twelve. Its `peak` missed that p99 on ten.
The figures of 0.3.0, and the machines, are in [results-0.3.0.md](results-0.3.0.md#performance-on-several-machines). The machines were two to three times as fast for this work as
for 0.2.0, and one machine's speed drifts within minutes. So only rows of one table compare, and each is one run.

## Fewer crossings

A checkout crossed the network and back five times. Now a call stays on its gateway's machine until the store, which leaves three, in fuller packets. At the peak on ten machines the median fell from 45 to
34 ms, and p99 from 77 to 52. Putting a shard's whole lane on its leader's machine would save as many crossings, but would tie that shard's traffic to one machine. It was not built.

The price was cold machines. When a dead zone came back, its gateways could choose only among its own cold nodes, and served next to nothing for ten seconds. A lane's third choice
now lies on the next machine, and a new peer earns its calls by answering promptly (`Probation`).

Two kinds of work had gathered on few machines. With nine machines, three led every shard. With twelve and `tallowpay`, two ran every settlement relay. Both are now dealt out.

## Three causes

Beside the load, each machine timed a bare UDP round trip to the next every 5 ms, and a sleep. Sleeps were on time, within 5 ms, in the seconds that were examined. Round trips were not.

| Cause | Evidence | Cure |
|---|---|---|
| Packets. A tunnel's delay follows their number, not their bytes | At about 50 MB/s each way: a round trip of 1 to 2 ms at 12,000 packets a second (three machines), and 4 to 5.5 ms at 44,000 (twelve). Idle, 1.2 ms. Of the 44,000, 30,000 were between generators and gateways, as every generator writes to every gateway each millisecond | Send the load from machines of its own: 2 to 3 ms |
| The tunnel's own TCP uses BBR, which shrinks its window to four packets for 200 ms every 10 s | Stalls of 105 to 135 ms on some pairs of machines, 10 s apart. `ss` showed a window of 4 with 200 to 400 KB waiting. A leader sends 12 MB/s to each follower | None here. Our own sockets had unsent bytes in under 0.3% of looks |
| Freeing much memory at once, as when a merge deletes its inputs | Stalls of 30 to 70 ms in seconds in which the guest handed 40 to 130 MiB back to its host | Delete merged files at a pace: 8 to 38 MiB handed back in 40 s, for 100 to 420 |

## Options

Steady load for 30 to 40 s on `hosts.yaml`, history unchecked. Pauses between turns are in ms, from gateway to store. The p99 is that of 2 s windows at one generator: their median, and the worst.

| Twelve machines that also send 330,000 a second | p50 | p99 |
|---|--:|--:|
| Pauses 1, 1, 1, 1; rounds up to 8 ms apart | 33 | 65, 91 |
| With paced deletion and huge pages | 31 | 49, 91 |
| And pauses 1, 0.5, 1, 0.5; rounds 3 ms apart | 28 | 61, 162 |
| And pauses 2, 0.5, 2, 0.5, which saved a seventh of the packets | 28 | 59, 121 |

| Twelve machines, and three that send 360,000 a second | p50 | p99 |
|---|--:|--:|
| **Pauses 1, 0.5, 1, 0.5; rounds 3 ms apart; paced deletion** | 18 | 36, 60 |
| Pauses 2, 0.5, 2, 0.5; 4 ms; paced deletion | 21 | 55, 147 |
| Pauses 1, 0.5, 2, 0.5; 4 ms; deletion at once | 21 | 142, 371 |

On three machines at 100,000 a second, the 3 ms rounds and shorter pauses took the median from 23 to 17-19 ms. They cost CPU: a checkout took about 120 us in searches after the change and 82 before,
though settlement, which had been falling behind, was mended in between. One machine keeps 8 ms, since it pays for all three syncs of a round and has no network to wait for.

At 400,000 a second nothing held: with or without huge pages, and with longer pauses and a smaller young generation, the median window's p99 was 95 to 130 ms, on machines 55 to 80% busy.

**Wrong guesses.** Garbage collection: pauses average 2 to 5 ms, and most of those over 20 ms come in a node's first seconds, as it touches its heap. BBR on our own sockets: see above.

## What remains

Every machine gets an equal share, so the slowest sets the pace, and a larger cluster is likelier to have a slow one. The histories of three searches, on a build just before `2e32237`, by the shard and the gateway of each answer that took over 50 ms:

| Machines | Mean latency of the slowest machine's shard; of the others | That shard's share of the slow answers |
|---|---|---|
| 3 | 30 ms; 28-29 | 35% |
| 6 | 30 ms; 19-21 | 85% |
| 12 | 29 ms; 20-23 | 40% |

It was the same machine among the 6 and the 12. In a later search one of twelve machines lost 24% of its CPU to neighbours. Its shard had 58% of the slow answers and its gateways 48%, and capacity
was 113,000 where it had been 325,000. So moving leadership alone would cure only half: devices would have to leave a slow gateway too, as they leave only one that fails them.

A leader hands over only when it is 25 ms and four times worse than a follower, as a handover refuses a few calls and gives another machine two shards to lead.
A finer rule, or more shards than machines so that a slow one can lead fewer, is the next thing to try. Compressing entries would halve the bytes between machines, but it changes the links' protocol and was not built.

## Reading the result

A search on twelve machines makes 50 million checkouts, nearly a fifth of them at one merchant. Reading that feed one page at a time had made us abandon a run on 0.2.0.
The final read now asks for 16 pages at once, and took 20 s.

## Every run

Besides those above. A second number of machines only sent load. Every history that was checked had nothing lost, doubled or wrong.

| Run | Build | Machines | Outcome |
|---|---|---|---|
| `capacity` | `9385449` | 12; 3 | Stopped while stepping down, at 319,000 and 87,000. |
| `peak` | `9385449` | 12 + 3, all sending | Pass: p99 35 ms, 188 CPU-us a checkout. |
| `capacity` | before `2e32237` | 12 + 3; 6 + 2; 3 + 1 | 325,000; 181,000; 121,000. Only the first was checked. |
| `peak-zone-loss` | `f01e9c2` | 10 | Fail: refusal p99 118 ms. All the slow ones came in the first second, 41% from two gateways of one slow machine. Killing a third of each machine's processes was followed by network stalls of up to 110 ms. |
| `peak-retail`; `peak-10s` | `f01e9c2` | 10 | Pass: p99 43 and 39 ms. |
| `peak-zone-loss` | `f01e9c2` | 12 + 3 | Pass: p99 30 ms. |
| `real-faults.yaml` | `f01e9c2` | 4 | Five promises held. Failed `warm_checkouts` (97.7%), which its nearly empty accounts could never pass; the file now has thresholds in its place. |
| `capacity` | `fc80e79` | 12 + 3; 6 + 2; 3 + 1 | 113,000; 175,000; 102,000. Two machines that lost 16 and 24% of their CPU were then replaced. |
| `capacity` | `fc80e79` | 3; 12 | 98,000; 110,000. |
| The four `peak` scenarios | `bc1c6f2` | 12 + 3 | Pass. |
| `capacity` | `bc1c6f2` | 12 + 3; 6 + 1; 3 + 1 | 269,000; 129,000; 80,000. |
| `real-faults.yaml` | `bc1c6f2` | 4 | Pass. |
