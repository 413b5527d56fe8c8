# What an idle node costs

**Goal.** 1,000 idle nodes on 2 cores, which is 2 CPU-ms a second for each. **It is missed.** [The second attempt](#the-second-attempt), for 0.5.2, extrapolates to between 3 and 4 cores.
The first one's changes save two fifths on 52 nodes, which extrapolates to between 6 and 7 cores for 1,000. No cluster of 1,000 was run.

## Method

Clusters with the heaps and pauses of `thousand`, on three cores of a busy 32-core EPYC virtual machine, so with C1 alone, as `thousand` has on one machine. CPU and wake-ups are each thread's
`/proc/PID/task/*/schedstat`; a wake-up is any start on a CPU. The same build varied by an eighth within minutes, so two builds ran **side by side** on the same cores, with 52 nodes each
(10/24/12/6), for three windows of 12 s from 30 s after their start.

## Who wakes, and why

With 125 nodes (20/60/30/15), before these changes, twice:

| Tier | CPU-ms a second | Wake-ups | Causes, a second |
|---|--:|--:|---|
| Gateway | 26, 28 | 175 | 100 to date its input. 10 ticks of admission. 10 reports from and to each neighbour, of which it has 7 here and 24 in `thousand`, with 4 pings on each link. The links' timer after each send. |
| Pricing | 2.1, 2.6 | 10 | 2 heartbeats to the control group and their 2 replies. 1.4 looks at the catalog, 1 at the landmarks, and four timers of 5 s. The JVM's service thread, 1. |
| Ledger | 3.9, 4.6 | 19 | The same but for the catalog, and 1 sweep of reservations. The first three of a line have 10 ticks, and 3 to 5 pulls with a reply and the links' timer each. |
| Store | 33, 37 | 140 | 20 ticks of Raft, 20 appends to each follower and their replies. 14 pulls for each group, each a round of reads. 10 upkeeps on the apply thread. 2 state reports to each peer, and 2 heartbeats. About 15 in its other threads. |
| Control leader | 106, 121 | 930 | 250 heartbeats, each through two threads. |

A wake-up costs 150 to 250 µs, and the profiles are flat. **Wrong guess: that the wake-ups are the cost.** The first three changes below removed a fifth of them, and 5% of the CPU.
The cost is the code that runs cold after each, so work must go, and not only be gathered.

## Each change

Medians of the three windows, for one node. Changes that were measured in one build are told apart by the tier or thread that they touch.

| Change | Where it shows | Wake-ups a second | CPU-ms a second |
|---|---|--:|--:|
| Timers of whole half seconds share a wake-up (`SharedTimer`); no look at a catalog that was never used; a slower service thread | Pricing | 11.5 to 8.0 | 3.9 to 3.4 |
| A gateway sleeps 20 ms and then looks again without waiting, in place of two sleeps of 10. Input is still dated at most 20 ms early. | Gateway, with the next row | 150 to 113 | 21.7 to 20.0 |
| A link rests after a message that takes no ping | Store's loop, last window | 118 to 100 | 25.4 to 24.6 |
| With C1 alone, a tenth of the usual thresholds | Whole cluster | 2,840 to 2,750 | 602 to 489 |
| A group's standing is worked out only when its state has moved | Apply thread | | 7% of a store's profile before; not measured alone |
| Landmarks are saved without going through every group | Pricing, ledger | | 5% of a pricing node's profile before, with 2 groups; not measured alone |
| An idle fleet's gateways report every 5 s | Gateway, against the run of the thresholds | 113 to 67 | 16.7 to 7.6 |
| **All** | Whole cluster | 3,540 to 2,380 | 668 to 383 |

The lower thresholds gain most in a node's first minutes: a heartbeat's code was interpreted for two minutes, and that of a 5 s timer for twenty. What is left of that gain after hours was not measured.

With all changes a gateway takes 7.6 ms for 22.3, a pricing node 1.2 for 2.7, a ledger 3.6 for 4.9, and a store 29 for 42. Each node has about 3 MiB more memory, probably compiled code.

## Under load

One run of `ledger-stall` for each build, side by side on the same overloaded cores, with 52 nodes and 200 checkouts a second. **Both fail**, and at this rate most of the CPU is the fixed cost.

| | CPU-µs a checkout | Five promises | Stalled checkouts finished | Refusal p99 in ms |
|---|--:|---|--:|--:|
| Before | 6,218 | Recovery was broken, with a median over 600 ms for most of a minute, and two closes were late. The cause is not known. | 2.9% | 64 |
| After | 5,091 | Held | 92.4% | 46 |

Before the changes, 125 nodes at 1,000 a second overran three cores from the start, so that run says nothing. The run that would settle it needs 32 quiet cores:
`./tallowpay drill ledger-stall --topology thousand --capacity 28572 --out O`.

## Idle gateways

| Gateways | Messages a second between them, idle, before | After |
|--:|--:|--:|
| 10 | 420 | 14 |
| 40 | 4,200 | 156 |
| 160 | 36,960 | 1,454 |

These are the real edges in virtual time (`EdgeBench`), without pings. A gateway leaves out only reports that count nothing, and only while the whole fleet has under five first attempts a second. No silence
starts the ceiling under 18, and a usual rate takes seconds to learn, so by then everybody reports every 100 ms again. Traffic anywhere, a silence or a gateway that has just started wakes them all.
The cost: in an idle fleet, a dead gateway is missed by the others after 15 s, or 1 s after load has come. All send in the same tick, by the wall clock. Spread out, every tick would have something to pass on.

## What the first attempt left

| Cost | Option | Why not |
|---|---|---|
| Stores, now the largest: Raft's ticks and appends | Let an idle group stop ticking, and wake it at the first call | Everything in a replica counts time in ticks, and a leader that died asleep would cost the first caller an election. It is the only way to the goal, and needs a design of its own. |
| Idle pulls, 14 a second for each group | A pull that waits at the leader until the outbox has something | A sleeping group needs it. The second and third ledgers must still learn of the first one's death within the second. Slowing only those would save a quarter of the pulls, by arithmetic. |
| A gateway's 50 looks a second | Date a new connection by the kernel's `TCP_INFO` | It helps only a gateway with no connection, and the kernel does not see a pause of its own machine. |
| Heartbeats: most of a spare node, and all of the control leader | Once a second, or no reply unless there is news | Views would spread more slowly, and a new leader could no longer count on hearing everybody within 1.5 s. |

## The second attempt

`bench/idle`, with b8cabaf6 and the new build side by side on four cores of the same machine, whose load average was 40 to 100. One window of 10 s each, 30 to 40 s after the start.
Each cell has CPU-ms / wake-ups a second, for one node and without its compiler. The profiles are flat again, so each change removes whole wake-ups, with their work.

| Change | Where it shows | Before | After |
|---|---|--:|--:|
| A group without callers **rests**, and its apply thread has one upkeep a second | A store's loop and apply thread, with one shard and so no pulls | 18.6 / 95 | 10.3 / 46 |
| With it, idle ledgers pull twice a second, and share one beat with their spares and the sweep | The same, with two shards | 26.0 / 112 | 10.1 / 40 |
| The same pulls, and the next two rows | A ledger, of 12 | 2.9 / 16 | 1.5 / 7 |
| A link's timer is called off once nothing is awaited | A pricing node under light load, with the next row | 2.8 / 18 | 2.5 / 14 |
| Pricing nodes and ledgers leave out every second heartbeat | An idle pricing node | 1.0 / 5 | 0.7 / 4 |
| | The control leader, of 50 nodes | 56 / 413 | 44 / 284 |
| The control port gathers for 10 ms, flushes once for all that wait, and finds a node by halves | The same, of 70 nodes, most of them gateways, with the last row | 59 / 569 | 46 / 294 |
| **Hubs**, and sums that skip a report's empty classes | A gateway, of 49 with a checkout a second each | 27.4 / 213 | 17.8 / 139 |
| | Packets a second in that cluster | 17,624 | 7,491 |
| Pricing nodes poll on shared beats | Not measured: it needs many working pricing nodes | | |
| **All**, idle, with the compilers | 50 nodes | 410 / 2,089 | 265 / 1,362 |
| **All**, 80 checkouts a second | The same, with 8 gateways and so no hubs | 901 / 6,495 | 904 / 6,174 |

**A light checkout is no cheaper,** except for a large fleet's gossip. Its wake-ups are its hops, and each replica's log and apply threads. A wrong guess was that `turn_pause` adds one to each turn: a loop that has slept does not pause.

For 1,000 idle nodes that makes 1.2 cores for gateways, 1.4 for stores, 0.6 for pricing and ledgers, and perhaps 0.3 for the control group. **That is arithmetic:** neither `thousand` nor its stall was run.

### Resting

A group that stopped ticking would leave the election to its next caller, so this one only ticks less. The leader beats every 110 to 140 ms, which with a pause of 250 ms is still under the timeout of 400.
A follower ticks 320 ms after the last beat, so about once in two. Both return to 50 ms at the first missed beat, caller, message of an election, or half the slowness that starts a handover.
No timeout changes, and a replica of an earlier release ignores the flag. In `RestingGroupTest` a group has at most 17 ticks a second for 60, and 33 messages for 80, and replaces a crashed, frozen, deaf or stopped leader no later.

**Pulls that wait at the leader were not built.** To a link, a call that waits means pings and a timer every 25 ms, and to its route, latency. Shared beats need no new message: all of a shard's idle reads share two rounds a second.
A backup that finds a credit then looks in every tick, or a ledger that died with it could delay it by 1.1 s.

### Hubs

| Design, for 160 gateways | Messages a tick | Why not |
|---|--:|---|
| The grid | 3,840 | It grows with the power 1.5. |
| Three hubs for all | 960 | Each would send over 20 MB a second. |
| The same, sending sums | 960 | `Fleet` needs each server's own report to find a silence, and must count each once. |
| **Nine teams with two hubs each** | About 750 | |

The hubs of a path act together by the wall clock, and the two paths take turns, so a report is under 70 ms old in `BroadcastTest`. The grid holds one for up to 100.
A gateway that misses a team, or its own echo, for 200 ms asks all to use the grid as well, and so does the mere presence of an earlier release. Refusals take the hubs too, unless they are so many that bytes matter more than messages.

**Bytes still grow with the square,** since everybody still hears everybody twice: 3.4 MB a second for 3.8 with 49 gateways. So do polls for prices, with working pricing nodes times shards; only the rounds that they cause no longer do.

The grid has a flaw that the hubs hide only from 25 gateways on. Where its last row is short, some pairs have one path, and not two. With 26 gateways of b8cabaf6, freezing one made four others find a healthy one unheard.
With hubs it did not, and the frozen one was found in 0.6 s as before. The flaw shows again while both hubs of a team are down. A rolling upgrade of that cluster answered all of 10,067 checkouts that it read with success.

### What is left

| Cost, for 1,000 idle nodes | Why it stays |
|---|---|
| A gateway's 50 looks and 10 ticks a second: 1.2 cores | Fewer looks would date the first request after a lull too early, or trust a machine not to have been paused. Ticks could be halved at most, before they look like a pause. |
| A resting replica's 40 wake-ups | Half are beats and their replies, which a timeout of 400 ms needs. The rest are pings, state reports and heartbeats. |

## The third attempt

**Goal.** 1,000 idle nodes on 3 cores, where they took 7.2. **It is missed:** one run of `bench/idle --nodes 1000` on a quiet machine of 32 cores took 6.5. The earlier figure is from another such machine.

| Cores | Gateways | Pricing | Ledgers | Stores | Control |
|---|--:|--:|--:|--:|--:|
| Before | 2.5 | 0.8 | 0.5 | 3.1 | 0.2 |
| After | **3.3** | 0.4 | 0.4 | 2.2 | 0.2 |

**The gateways had not fallen quiet.** They had 104 wake-ups a second each, and the cluster sent 25 MB a second, which only their reports can explain. The likely cause is that `up`'s probes count as traffic, whose usual rate takes minutes to fade, and the window begins after 30 s.
So that run shows nothing of the first two changes below. No change was timed alone; the shares are from a profile of 26 gateways and two shards before them.

| Change | What it removes |
|---|---|
| While the whole fleet is idle, a gateway skips its ticks but for those that send or hear a report. It ticks again once any report is half a period overdue. | Most of 36% of a gateway |
| A gateway without connections looks at its port once a tick, and dates the next connection by the kernel. | About a third of a gateway. One that has a connection still looks 50 times a second. |
| A node's look at its own counters no longer collects those of the answers. | 3% of an idle gateway, and 5% of one at the peak |
| The gateways of a machine ask for revocations together. | A shard is read once a second, and not 2.5 times |
| A gateway keeps to [one lane](one-beat.md). | Nine in ten of the gateways' links to pricing, and their pings |
| A group on one machine rests however late its timers are, and a resting replica reports its state once a second. | Half of those reports |

`bench/idle` itself divided by its nominal window, which its readings of 1,000 nodes outlasted many times under load. It now times each node's readings, in a process of their own.

What stands in the way: the other tiers take 3.2 cores without the gateways. A store's loop still wakes 48 times a second, at 0.2 ms each, and most of that is heartbeats that a timeout of 400 ms needs. A group that slept would leave a frozen leader for its next caller to find.
