# A million checkouts a second

**Goal.** 1,000,000 checkouts a second with the history checked, and the 4 s stall at 70% of that; 80% of linear over a fourfold range; and a slow machine that costs only its share.
**No drill passed.** A warm cluster answers a million a second in short trials, but never within a p99 of 50 ms, and every checked run failed or was void.

The layout is `bench/cluster/hosts.yaml`: seven processes a machine, no TLS. The machines and their steal are as in [the runs of 1,000 processes](thousand-on-many.md).

## Every run

| Build | Machines, and senders | Load | Outcome |
|---|---|---|---|
| `621b60f9` | 21, 6 | `capacity`, stopped on its way down; unchecked | 1,270,854 a second were all answered, at a p99 of 221 ms and 76 CPU-µs. The p99 was still 72 ms at 309,000. The trials ended early, once their p99 was lost. |
| About `02a2830a` | 21, 7 | `million.yaml` | Void: one sender lost 3 cores. 912,000 good a second. Nothing wrong in 46 million writes. |
| The same | 21, 7 | `million-stall.yaml` | Stopped unchecked: that sender fell minutes behind. |
| `0f34f85d` | 21, 8 | A million for 35 s, then 700,000 and the stall | Void: a sender lagged by 594 ms. 984,000 good a second over 10 s, p50 about 80 ms. Nothing wrong in 78 million writes. The stall: back in 0.1 s, 85% finished, 1.24x, and five keys took over 15 s to close. |
| `0f34f85d` | 15, 8 | `million.yaml` | **Fail:** 663,000 good a second. Nothing wrong in 39 million writes, but 30 keys took over 15 s to close, and 107,056 of 323 million starts were late. |

The void runs also counted millions of late starts. A request's time in a sender's full tunnel counts as lateness, so they say little.

**Wrong guess.** Twelve machines had just carried about a million in short trials, so we expected fifteen to hold it. But a search climbs, and the drill offers the whole rate to cold JVMs. After 60 s the
cluster had not caught up, with 1 to 3 cores idle on each machine. Each sent 90,000 to 185,000 TCP segments a second, and its tunnel took 0.7 to 0.8 of its one core. One sender lost 2 cores. We suspect the tunnels, and did not confirm it.

## Three machines and twelve

`capacity` on `0f34f85d`, with 2 million shoppers and 200,000 products, ended after 135 s (the first round after 230) and unchecked. One and four more machines sent the load. The figure is the highest rate
at which a trial had 99% good answers. Trials last 1 s or so, and near these rates the senders often lagged, so it is rough.

| Round | 3 machines | 12 machines | Of linear |
|---|--:|--:|--:|
| 1 | 267,000 | 1,042,000 | 98% |
| 2 | 192,000 (271,000 had 97%) | 915,000 | 119% |
| 3 | 269,000 | 1,044,000 | 97% |
| By the medians | 267,000 | 1,042,000 | 98% |

So throughput is about linear. **Capacity, which needs a p99 of 50 ms, is not.** In the one round that got so far, three machines held 61,694, and twelve held nothing down to 15,000, where the p99 was 62 ms.

## A machine at half speed

With one of the twelve confined to four of its eight cores, that figure was 798,000 in one search, or 23% less. The machine's missing half is 4% of the cores, and its whole share 8%. So by this measure it costs more than its share, though it
does not halve the cluster. The rest go on working: at 946,000 offered, 94 and 97% were good, against 99% or more in most trials without it. But refusals begin sooner, since devices stay with a slow gateway and its shard has as many callers as any.
