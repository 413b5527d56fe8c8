# 1,000 processes on one machine: it starts and serves, but fails the stall

## Goal

`thousand` should start within 90 s in under 100 GiB, and pass `ledger-stall` at 70% of its capacity. The first two are met, and the third is not.
The figures of 0.3.0 are in [results-0.3.0.md](results-0.3.0.md#performance).

## The runs

| Build | Cores | Took writes after | Under load |
|---|--:|--:|---|
| 0.1.0 | 20 | 84 s, 129 s | 40 to 600 good answers a second, of 3,000 to 5,000 |
| 0.1.0 | 32, idle | 58 s | Held 500/s for one 1 s trial, at 57 CPU-ms a checkout; the search was stopped after 170 s |
| Links that rest, teams of 12 | 24 | 174 s | 1,700 to 1,900 good of 3,000/s, p50 1 s |
| Teams of 4; `up` resumes its probes | 24 | 51 s | 770 to 950 good of 1,500/s, p50 1 s |
| Relays on the lanes' first ledgers; slower digests | 32, idle | 51 s, 48 s | Capacity 666/s, at 27 CPU-ms a checkout |
| Rounds 20 ms apart, fewer parcels, quieter gateways (`9385449`) | 32, idle | 49 s | Capacity 174/s, p99 47 ms |
| The search's trickle capped; rounds 13 ms apart; no pause in ledgers and stores | 32, idle | 53 s | Capacity 5,200/s, at 4.5 CPU-ms |
| `SCHED_BATCH` (`adeeea1`) | 32, idle | 46 s | Capacity 6,500/s, at 3.6 CPU-ms |

One run each. The capacities of 666 and 174 say little about the cluster: between trials the search sent 100 requests a second to each gateway, which here is 16,000, so every trial
followed an overload. The trickle is now at most the trial's rate. How much of the rise is due to that was not measured apart.

## What we learned

- **Wrong guess: lanes keep the links constant.** They do for checkouts. But a pricing node follows the catalog of every shard, over
  a link to each replica: 480 x 120 links. With [shifts](shifts.md) on one machine, only 40 nodes do.
- **Wrong guess: the timers were the fixed cost.** Links are now ticked only while they wait for something, and that was not enough. With no traffic but `up`'s probes,
  the cluster still took 9 cores: gateways 3, stores 3, pricing and ledgers 1 each. A gateway wakes every 10 ms so that it can date its input, and
  a store every 50 ms for Raft. At 460 checkouts a second it takes 16.
- **`up` took 174 s with most cores idle.** It asked each gateway about 40 shards in a row, and began again at the first after any refusal, such as
  that of a first call down a path whose link is still being made. It now goes on from where it was.
- **Overload feeds itself.** At 1,500/s on 24 cores the gateways took 5 to 7 cores, stores 7, ledgers 3 and pricing 3. Each unanswered request
  is news for all 160 gateways, which run at a higher priority than the tiers that would answer it. The news now gathers for 80 ms in place of 20; that was not measured alone.
- **Settlement outnumbers checkouts.** With 1,560 streams, nearly every credit travels alone: 110,000 calls for 57,000 checkouts, and about as many rounds of replication.

## Why the stall fails

**At a few hundred a second** (0.2.0 at 466, `9385449` at 120) a route is too quiet to see a stall, and a gateway's own first attempts are too few to fund its retries. 82 to 89% of the stalled
checkouts finished.

**At thousands a second** the machine is the limit. An idle cluster takes 10 cores and one at capacity 24, so 70% of the rate needs about 20, once warm. The search's own first trials show how slowly
1,000 JVMs get there: 2,000/s fails twice, and is held a few trials later. A drill has 15 s. The cluster falls behind, leaders change, spare ledgers compile, and the backlog of retries is still there when the stall
comes. Refusing is no cheaper than serving: with every ledger frozen the gateways take 10 cores, probably to tell each other of unanswered keys.

At 3,700/s, one run each unless a range is given:

| Scheduling | Applied before the stall | Stalled checkouts finished | Refusal p99 in ms | Worst amplification |
|---|--:|--:|--:|--:|
| Generator at niceness 0, gateways 10, the rest 15; three runs | 49-72% | 14-15% | 117-197 | 1.14-1.17 |
| Generator confined to two CPUs | 71% | 21% | 93 | 1.15 |
| Two loops in the generator | 85% | 20% | 92 | 1.18 |
| Generator at 10 | 97% | 49% | 87 | 1.17 |
| All nodes at 10, on a busier host | 82% | 23% | 136 | **1.27** |
| All nodes at 3 | over 99% | 90% | 48 | **1.22**, with a stalled generator |
| All nodes at 3, `SCHED_BATCH` | over 99% | 99.3% | 78 | **1.28** |

The last row cut the gateways' wait for a CPU from 71 core-seconds a second to 8. But gateways without priority let a bunch through, and a promise comes before a threshold, so only the batch policy
was kept. It raised capacity by a quarter, the drill's rate rose with it, and the drill fails as before.

## What to try next

Spread the news of unanswered keys more cheaply. Rehearse the working nodes of the inner tiers before `up` returns. Let a leader that is only short of CPU keep its lead. Refusals need
a p99 of 20 ms, and took 28 to 31 even at 120 a second.

## With 0.4.0

One run each on an otherwise idle 32-core EPYC virtual machine, on `b0f60dc2`. The old build was not run beside it.

| Drill | Offered/s | Outcome |
|---|--:|---|
| `ledger-stall` on `thousand` | 2,327 | **Fail:** 1.201x at the store, and 96.1% finished. Refusal p99 16 ms. It started in 51 s. |
| `peak` on `tallowpay` | 80,000 | Pass: p99 36 ms, 168 CPU-µs, 1.17x, 100% finished, refusal p99 11 ms. |
| `peak` again, twice | 80,000 | No result: we lost the output of one, and cut the other off for lack of time. |
| `starved-machine` on `tallowpay`, `--capacity 94118` | 80,000 | **Fail:** five promises held, but after its 15 s of warm-up only 56% of the checkouts were applied, and 64% of the fault's finished. |

The search on `thousand` held 2,991 a second, against 6,500 for 0.3.0 on another machine. The cluster took 19 cores at 2,327 a second, so **the fixed cost of a node is not cured.**

An idle cluster of 46 nodes, 25 s after its start, on a busy machine, in CPU-ms a second for each node. One run each.

| | Gateway | Pricing | Ledger | Store | Scaled to 1,000, in cores |
|---|--:|--:|--:|--:|--:|
| Before | 17.0 | 4.6 | 8.7 | 39 | 11.7 |
| A plainer look at the key files; monitors freed every 10 s, not four times a second | 15.6 | 2.7 | 7.3 | 41 | 10.5 |

What is left is a gateway's tick, which dates its input, and the stores' heartbeats and settlement pulls: about 110 wake-ups a second in each, and their compilation.

**The compiler.** `thousand` had C1 alone, which is dear on [24 machines](thousand-on-many.md). With a quarter of it on one 8-core machine, C1 started in 62 s and held 436 a second. C2 took 79 and 81 s, and held 56 and 132.
So the launcher leaves C2 out where there are over 16 nodes to a core. Nothing was measured between 8 and 31.
