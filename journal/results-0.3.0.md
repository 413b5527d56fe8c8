# The results of release 0.3.0

These are the manual's figures as they stood at release 0.3.0 (`71d69aa`). Commands, paths and goals are those of that release. Since then the
rivals have been strengthened, `capacity` does more work, and the checker is stricter, so they do not compare directly with [today's](../docs/results.md).

## Performance

Figures for one machine: a 32-core, 128 GiB AMD EPYC virtual machine, on which `fdatasync` takes 0.3 ms. The load generator
runs on the same cores. Syncs, token checks, settlement and the history check are on; TLS is off. CPU is user plus system time of
all node processes. A fresh virtual machine is slow to hand out memory that it has never used, so 96 GiB were written and freed before the 32-core runs.
[Several machines](#performance-on-several-machines), the [fault matrix](#the-fault-matrix), the
[comparison](#comparing-policies) and the [library](../docs/library.md) have pages of their own.

### Capacity, beside PostgreSQL

Tallowpay's capacity is the highest open-loop rate with 99.9% good answers and a p99 of at most 50 ms, for 10 s. PostgreSQL's
figure is the rate of 128 closed-loop clients for 15 s, with no limit on latency. All ran in turn on the same 16 cores of an otherwise idle
machine: three runs of each, and one of the [baseline](baseline.md).

```sh
taskset -c 4-19 ./tallowpay capacity --topology compact --mix checkout --out out/capacity
bench/postgres --server-cpus 4-15 --client-cpus 16-19
```

| | Checkouts a second, median | Range | CPU-µs a checkout, median | Range |
|---|--:|--:|--:|--:|
| Tallowpay 0.3.0 (`189412c`), all tiers and three replicas | 78,600 | 70,800 to 100,200 | 120 | 106 to 121 |
| Tallowpay 0.2.0 (`03aac0c`), the same | 77,600 | 55,100 to 83,300 | 129 | 124 to 134 |
| The baseline (`0f69446`), the same | 67,600 | | 132 | |
| PostgreSQL 15 with two standbys and quorum commit, the ledger's write alone | 16,900 | 14,200 to 20,300 | 443 | 406 to 467 |

By the medians, 0.3.0 does 3.7 times as many checkouts as PostgreSQL for each core-second, and 4.6 times as many a second.
Tallowpay's runs had 100,000 shoppers and PostgreSQL's 2 million accounts.

A checkout takes 0.93 times the CPU of 0.2.0, and 0.91 times the baseline's. The rate is 1.16 times the baseline's, which uses an older search with larger steps.
The rates do not tell the releases apart: the virtual machine shares its host, and its cores waited 30 to 280 core-seconds for the host's in each run.

CPU-µs a checkout by tier, in the run with the median rate. A checkout gets cheaper as load rises, because turns and log entries fill.

| Gateway | Pricing | Ledger | Store | All |
|--:|--:|--:|--:|--:|
| 22.8 | 11.1 | 13.7 | 73.2 | 121 |

### The peak on 250 processes

`./tallowpay drill peak --topology tallowpay --seed N`, commit `adeeea1`: 80,000 checkouts a second from 2 million devices, over 400 connections, and a 4 s stall.
**Two runs of three passed. The third broke the promise of recovery.** The retries after the stall add a sixth to a load that already takes three quarters
of the machine, and once it falls behind it can stay behind for half a minute. Run this load on [several machines](#performance-on-several-machines).

| | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| Good answers a second before the stall | 79,900 | 80,100 | 80,000 |
| p50, p99, p99.9 then, in ms (goal: p99 50) | 24, 38, 45 | 24, 40, 46 | 25, 45, 79 |
| p99, p99.9 through the fault, in ms | 70, 92 | 238, 273 | 1,475, 1,894 |
| CPU-µs a checkout | 254 | 257 | 262 |
| Recovery in s (goal 1, promise 15) | 0.07 | 0.07 | **31.3** |
| Refusal p99 in ms | 17 | 17 | 52 |
| Worst amplification | 1.174 | 1.172 | 1.175 |
| Stalled checkouts finished | 99.99% | 99.86% | 65% |
| Promises held | 5 | 5 | **4** |

The cluster takes writes after 11 to 12 s, and the machine uses up to 39 GiB. `peak-10s`, `peak-retail` and `peak-zone-loss` were not run on one machine.

On one machine the load is **not spread evenly**, [by design](../docs/overload-reference.md#choosing-a-peer). In the runs that passed, 99% of the calls went to:

| | Gateways | Pricing nodes | Ledgers | Store leaders |
|---|--:|--:|--:|--:|
| Nodes | 40 of 40 | 40 of 120 | 20 of 60 | 10 of 10 |
| The busiest, over their mean | 1.01 | 1.05, 1.10 | 1.03, 1.07 | 1.00 |

### Small and large inputs

`bench/endpoints/run 10000000` on an 8-core virtual machine, once, **with release 0.2.0**: one shard, 32 closed-loop callers of the Java client, every
answer checked. Most of 8 ms is the store's spacing of its rounds.

| Request | Small, large | p50 ms | p99 ms |
|---|---|---|---|
| Quote | 1, 100 lines | 2.3, 5.3 | 4.0, 10.0 |
| Checkout | 1, 100 lines | 8.2, 8.8 | 14.8, 16.3 |
| Read the cart | 1, 100 lines | 8.1, 9.9 | 9.8, 18.6 |
| Add to the cart | 1, 100 lines | 8.1, 8.2 | 13.9, 10.4 |
| Remove from the cart | 1, 100 lines | 8.1, 16.1 | 12.2, 24.1 |
| Balance | 10, 10 million orders | 8.1, 8.1 | 8.9, 9.1 |
| Ten orders | 10, 10 million orders | 8.1, 8.9 | 9.4, 17.1 |
| Ten events | 10, 10 million orders | 8.1, 8.2 | 9.4, 15.3 |
| 500 orders; 500 events | 10 million orders | 25.7; 27.6 | 49.2; 55.3 |
| Refund, top-up, set a price, replay, look up or close a key | | 8.1 to 8.2 | 9.4 to 16.2 |

### The gateway

CPU-µs of a gateway's one thread for each HTTP/2 request, in batches, with nothing behind it (the benchmark of `bench/gateway/run` at `bc1c6f2`, once on each of three 8-core AMD EPYC virtual machines):

| Served | Refused, with a ticket | Refused unread |
|--:|--:|--:|
| 3.5 to 5.3 | 2.2 to 3.8 | 0.8 to 1.7 |

Booking the ticket is not included, and adds 1 to 2 µs. A request that arrives alone costs 24 to 46 µs, and one on a new connection 61 to 102.

### Three times capacity

`./tallowpay drill overload --topology small --seed N` offers three times the measured capacity for ten minutes, and needs 30 to 50 GB of disk. **The goal of a p99 within 100 ms was missed in all three runs.**
They are of `bc1c6f2`, on 8 cores of a machine whose other cores were busy at times, generator included.

| Seed | Capacity | Goodput, of capacity | p99 of good answers | Memory growth in the second half | Verdict |
|---|--:|--:|--:|--:|---|
| 1 | 25,400 | 123% | 1,679 ms | 31% | void: the generator stalled, and amplification was then up to 2.4 |
| 2 | 25,200 | 144% | 275 ms | 9% | fail |
| 3 | 22,600 | 214% | 527 ms | 52% | fail |

Once the other cores fell idle these eight carried about twice their measured capacity, so the load no longer [swamped](../docs/overload-reference.md#priority-and-fairness) the gateways, and they went back to their long queue.
With that queue more garbage reaches the stores' old generations, which grow to the size of the heap before they are collected.

On 8-core virtual machines of their own, whose disks are too small for ten minutes, two shortened runs on builds from `b4b2e5c` to `f01e9c2` stayed swamped. For 90 s: 97% of a capacity of 51,500, at a p99 of 84 ms. For 240 s: 107% of 43,700, at 83 ms,
with the stores' memory still growing by 18% as their caches filled.

### TLS

With TLS at the gateway and on every link, a checkout on `tiny` at 20,000 a second costs 173 to 180 CPU-µs in place of 160 to 173 (three `drill`s of
each in turn, at `bc1c6f2` on one 8-core AMD EPYC virtual machine). A new connection costs a gateway 0.26 to 0.45 ms more (`bench/gateway/run 'http1 reconnect tls'`).

### 1,000 processes

Commit `adeeea1`. **`thousand` starts and serves, and does not pass `ledger-stall`.** It holds the five promises there, but misses three of the drill's
other checks: after 15 s of warm-up, a new cluster does not yet carry 70% of what a warm one does ([why](thousand.md)).

```sh
./tallowpay capacity --topology thousand --mix checkout --out out/capacity
./tallowpay drill ledger-stall --topology thousand --capacity 6512 --seed N --out out/stall
```

| | |
|---|---|
| Takes writes after | 43 to 47 s, in four starts |
| Memory in use on the machine | 59 GiB at most |
| Capacity, one search | 6,500 checkouts a second, p99 34 ms, 3,600 CPU-µs each |

| The stall, at 4,560 a second | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| Recovery in s, to the level before the stall | 0.03 | 0.04 | 0.07 |
| Worst amplification | 1.168 | 1.157 | 1.163 |
| Applied before the stall (limit 99%) | **97.8%** | **68.6%** | **58.9%** |
| Stalled checkouts finished (limit 99%) | **60%** | **13%** | **14%** |
| Refusal p99 over the run, in ms (limit 20) | **48** | **118** | **132** |
| Gateways that took 99% of the calls, of 160 | 159 | 159 | 159 |
| Pricing nodes that did, of 480 | 40 | 40 | 40 |
| Ledgers that did, of 240 | 28 | 30 | 30 |
| Store nodes that did, of 120 (40 lead at a time) | 69 | 98 | 101 |

## Performance on several machines

The machines are 8-core virtual machines (AMD EPYC, 32 GiB). Their speed drifts by up to a factor of two within an hour, and one may lose a quarter of its CPU
to neighbours. Their traffic goes through software tunnels on their own cores. A bare round trip takes 1 to 6 ms, rising with the number of packets, and on some pairs stalls for over 100 ms
every 10 s. So **a p99 here says as much about the machines as about Tallowpay**, and varies widely between runs.

Fsync, token checks and settlement are on, and so is the history check unless stated; TLS is off unless stated. Each row is one run.
The journal has the other runs, the failed ones too: [scaling.md](scaling.md#every-run), and for earlier releases [several-machines.md](several-machines.md#every-run).

Runs are made as in [scenarios.md](../docs/scenarios.md#several-machines), and the files named here are in [bench/cluster](../bench/cluster).

```sh
./tallowpay init --dir D --topology bench/cluster/hosts.yaml   # on a machine like the others
./tallowpay drill SCENARIO --dir D --host a --out out-a        # on each machine; or:
./tallowpay capacity --mix SCENARIO --dir D --host a --out out-a
./tallowpay check out-*
```

### The peak

80,000 requests a second from 2 million devices, through the 250 processes of `tallowpay` on twelve machines, at `bc1c6f2`. Three more send the load (`--load-hosts`) over
about 540 connections. **All four scenarios pass, with the five promises held.** `peak` had no margin on its p99 of 50 ms, in a run in which machines lost up to 9% of their CPU.

| Before the fault | Good a second | p50, p99, p99.9 in ms | CPU-us a request |
|---|---|---|---|
| `peak` | 79,995 | 28, 49.9, 64 | 334 |
| `peak-10s` | 79,995 | 26, 46, 56 | 319 |
| `peak-zone-loss` | 79,989 | 24, 36, 42 | 318 |
| `peak-retail` | 79,995 | 19, 37, 46 | 296 |

| From the fault until recovery | Fault | Recovery | p99, p99.9 in ms | Refusal p99 in ms | Worst amplification | Checkouts that met it and finished |
|---|---|---|---|---|---|---|
| `peak` | 4 s ledger stall | 0.07 s | 76, 1,946 | 22 | 1.17 | 99.9% |
| `peak-10s` | 10 s ledger stall | 0.07 s | 58, 84 | 20 | 1.17 | 51% |
| `peak-zone-loss` | Every node of four machines dies | 0.5 s | 106, 502 | 47 | 1.06 | 99.9% |
| `peak-retail` | 4 s ledger stall | 0.07 s | 40, 71 | 25 | 1.17 | 99.6% |

When the dead zone's nodes were launched again, all at once and cold, one generator saw a p99 of up to 1.4 s for 6 s, and 87% of its goodput in the worst 2 s.

In `peak` the idlest and the busiest node handled this much of their tier's mean: gateways 0.99-1.01, pricing 0.88-1.23, ledgers 0.89-1.22, store leaders 0.99-1.01.
Calls stay on their gateway's machine, and four of the machines have four gateways where the rest have three.

Use a multiple of three machines. Otherwise every machine has nodes of each zone: on ten, `peak-zone-loss` broke the promise of fast refusals, with a p99 of 118 ms (`f01e9c2`).

### Capacity

`capacity` with `hosts.yaml` at `bc1c6f2`, in checkouts a second, from an empty store. Further machines send the load (`--load-hosts`).

| Machines, and senders | Capacity: 99.9% good, p99 within 50 ms | Of linear scaling | CPU-us a checkout | Most with 99% good answers, for 1 s at any latency |
|---|---|---|---|---|
| 3 and 1 | 80,000 | | 161 | 145,000 |
| 6 and 1 | 129,500 | 81% | 165 | 254,000 |
| 12 and 3 | 268,800 | 84% | 159 | 487,000 |

**These searches meet the goals of 80% and 250,000 a second, but that does not repeat reliably.** Every machine gets an equal share, so the slowest sets the pace.
Of three rounds of searches on this release's builds, only this one reached 80%:

| Build | 3 machines | 6 | 12 | Of linear, from 3 to 12 | |
|---|---|---|---|---|---|
| Just before `2e32237` | 121,000 | 181,000 | 325,000 | 67% | One slow machine's shard had 40% of the slow answers on 12. The histories on 3 and 6 were not checked. |
| `fc80e79` | 102,000 | 175,000 | 113,000 | 28% | One of the twelve lost 24% of its CPU to neighbours. It and another such machine were replaced before the searches above. |

Without senders of their own, as 0.2.0 was measured, three machines held 98,000 and twelve 110,000 (`fc80e79`). Each machine's generator then writes to every gateway,
and the packets slow the tunnels. [journal/scaling.md](scaling.md) has the profile.

Use a multiple of three store machines, so that each leads one shard and lies in one zone.

### A full store

Six machines with `hosts.yaml`, so six shards. Before each full run, `bench/state fill FOLDER SHARD 6 16666700` made every replica's folder: 100 million checkouts in all, by shoppers
whom the search does not use. Then `capacity --mix full-store.yaml` ran on it and on an empty store in turn, from empty page caches. A search adds 9 to 17 million checkouts.

| Pair | Build | Empty | Full | Full over empty | CPU-us a checkout: empty, full |
|---|---|--:|--:|--:|---|
| 1 | `1458fa3` | 70,500 | 93,900 | 133% | 229, 191 |
| 2 | `1458fa3` | 103,100 | 63,900 | 62% | 178, 279 |
| 3 | `bc1c6f2` | 77,400 | 70,300 | 91% | 233, 254 |
| 4 | `bc1c6f2` | 95,200 | 89,300 | 94% | 206, 224 |
| 5 | `bc1c6f2` | 88,200 | 86,900 | 99% | 213, 220 |
| Mean | | 86,900 | 80,900 | **93%** | |

**The goal of 80% is met on average, and in four pairs of five.** The machines' drift is as large as the effect: the empty store's own runs lie 46% apart. The histories of pairs 3 to 5 were checked and
passed; those of 1 and 2 were not checked. One replica in three was on a disk too small for its largest merge, which it put off. [journal/full-store.md](full-store.md) has the runs on earlier builds.

| | |
|---|---|
| A store node's memory, with a 1 GiB heap and 17 to 20 million keys | At most 642 MiB in any of these runs |
| State on each replica | 330 bytes a checkout with UUIDs as keys, and 240 to 300 with the harness's short ones. The log takes about 250 MiB a node. |
| Disk at the peak, with UUIDs | 2.3 TB a day for one copy, 6.8 TB for all three |
| The first 20 s after a start with an empty page cache | p99 reached 280 to 700 ms in light traffic, in four runs of five |
| Its first minute | The search's climb stopped at half of the empty store's rate in three runs of five |

`drill full-restart.yaml` kills nodes of the full store under 100,000 checkouts a second, from shoppers with hundreds of keys each. On `1458fa3`, p99 was 36 ms before the faults and none of 21 million
writes was wrong. The run failed on 52 late starts; those in its report were retries in the warm-up that left their device with about 20 ms of patience. The client no longer sends those.

| Killed | A node had rejoined after | Goodput was back after |
|---|--:|--:|
| One leader | 1.5 s | 0.1 s |
| Every store node, and the page caches emptied | 2.9 s | 4.2 s; p99 was under 50 ms after 16 s |

These shards are within what their [key filter](../platform/store/README.md#memory) holds, and what the page cache can. Larger ones were not measured.

### A long run

Two drills of 30 minutes, each alone on one machine, with 512 MiB heaps. **Both passed, and neither p99 nor settlement lag drifted.** `bench/cluster/watch` sampled the store nodes every 2 s.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| **`soak-two-shards.yaml`** on `small`, `bc1c6f2`: 7,000 checkouts a second | | | | | | |
| p99 in ms | 15.9 | 15.9 | 15.0 | 14.7 | 13.9 | 14.6 |
| Median settlement lag in ms | 83 | 92 | 81 | 82 | 87 | 87 |
| Longest settlement lag in ms | 224 | 214 | 209 | 208 | 206 | 191 |
| The largest store node's memory in MiB | 332 | 357 | 380 | 396 | 409 | 414 |
| **`soak.yaml`** on `tiny`, `1458fa3`: 6,000 a second on one shard | | | | | | |
| p99 in ms | 13.5 | 29.4 | 18.3 | 13.8 | 13.8 | 13.8 |
| The largest store node's memory in MiB | 377 | 407 | 421 | 426 | 438 | 446 |

The store's memory is still rising at the end, as its [bounded caches](../platform/store/README.md#memory) fill: by 7% in the second half of the first drill, and not at all, over its three nodes, in that of the second.
The other tiers grew by under 1%. In the first drill a replica lost its disk at 17 minutes and was rebuilt from a snapshot. The second ends by killing the leader, with 11 million keys; goodput was back in 0.2 s.

### A hot merchant

`drill hot-and-even.yaml` takes turns between the usual merchants and half of all checkouts at one, and `bench/cluster/turns` compares ten pairs of turns.
**The hot merchant costs at most 2.3%**; the goal is 10%. Each row is one machine, on `eb3f0b5` with `compact` and three shards, and gives the change with the hot merchant and
its standard error. All six runs passed.

| Capacity | CPU a checkout, at 80% of that | Good answers, at 140% | Overloaded at 140% |
|--:|--:|--:|---|
| 48,000 | -2.3% ± 1.8 | +6.1% ± 2.7 | Yes |
| 37,100 | -1.8% ± 0.8 | +2.1% ± 2.3 | Yes |
| 34,000 | -2.3% ± 1.1 | -2.3% ± 1.2 | Barely |
| 29,100 | -4.3% ± 1.2 | -0.4% ± 0.5 | No |
| 22,800 | -2.9% ± 1.1 | -0.1% ± 0.2 | No |
| 22,700 | -3.7% ± 1.7 | +0.1% ± 0.1 | No |

One shard takes all of that merchant's credits, however many there are, so a larger cluster has a limit that these runs do not reach.

### Real faults

`real-faults.yaml` at `bc1c6f2`: 10,000 checkouts and 2,000 other requests a second, with TLS. Three machines hold two shards and run plain
`up --host`; a fourth holds the other tiers and the load. The faults were inflicted on the virtual machines from outside, in one run.

**All five promises held**, with none wrong in 3.2 million acknowledged writes, no tier over 1.18 times its organic calls, and a refusal p99 under 3 ms.

| Fault | What callers saw |
|---|---|
| Two of the three store machines lose power, and `up` is run on them 9 s later | The shards stopped. Goodput was back 2.6 s after the declared 10 s. With 20 s of patience, 28% of the checkouts that met the fault finished. |
| All three lose power, within 3 s of each other | The same, after 5.3 s, with 32%. |
| A store machine is cut off for 9 s; three times | At most 0.7% of attempts timed out, and every checkout finished. |
| Clocks step by +10 and -10 minutes on two store machines, and -3 on the gateways'; 45 s later they step back | Nothing. One of the partitions fell in between. |
| A store machine is destroyed, and replaced by an empty one | Nothing. `up` returned there after 21 s. The last partition made its replicas half of the quorum. |

## The fault matrix

Every kind of fault on every tier where it applies, for 4 s and for 10 s, and chaos on seeds 1 to 20: 112 cases, at 85% of measured capacity on `small`.

**On commit `dea0085`, all five promises held in 106 cases. In 6 they did not.**

| Promise | Held in | Where it broke |
|---|--:|---|
| `durable_once` | 112 | Nowhere, in 108 million acknowledged writes. |
| `refusal_final` | 112 | Nowhere, in 17 million refused attempts. |
| `no_expired_work` | 112 | Nowhere, in 876 million starts. The checker excused 65,119 of them for their own time on the device's link. |
| `amplification` | 112 | Nowhere; the worst window was 1.198x. |
| `recovery`: goodput back within 15 s | 111 | Once it was not seen to return in 33 s, after the store leaders' packets were held on the most heavily loaded machine. |
| `recovery`: refusal p99 within 100 ms | 106 | At 114 to 147 ms: in that case, when pricing was starved or delayed, when the store's connections were reset, and in one chaos seed. |

103 cases have the verdict `pass`. One of the 28 drills applied only 86% of its checkouts before the first fault, and so failed `warm_checkouts` for its four cases.

The goals are tighter than the promise: 1 s after a freeze, 2 s after a partition or the loss of a store leader, 5 s after a tier restarts. Eight of the 92 single faults missed theirs, five of them restarts of
the store. Any second under 90% in the ten that follow a recovery starts its count again, whatever the cause.

### Running it

```sh
./tallowpay matrix --out out/matrix --only 'freeze-.*-4s'              # some cases, one drill each
./tallowpay matrix --out out/matrix --part 0 --parts 28 --chain 4      # one machine's four cases, in about 5 minutes
./tallowpay matrix --out gathered --table                              # one table of all parts
```

Capacity is measured once for each machine. `--chain N` runs up to N cases in one drill, 14 to 23 s apart, with callers who wait 10 s. Amplification and recovery are then judged for each
case, and any other broken check fails the whole chain. Each drill's folder has its scenario file, report and log. `NodeFaultsTest` and `NetworkFaultsTest` run every kind of fault once at a light load, as part of `./tallowpay test`.

### The matrix's results

One pass of the second command on 28 8-core virtual machines (AMD EPYC), at 11,000 to 73,000 checkouts a second, with no case run again. On each, the 15 nodes and the load generator shared the 8 cores. Retries take 85% of
capacity to 99%, and these machines' speed drifts by half. So which cases fail varies from [pass to pass](first-fault.md#passes-of-the-matrix): one made 40 minutes earlier, on `bc1c6f2`, held all five in 100.
Pricing nodes hardly read the wall clock, so a clock step there tests little.

Each cell is the recovery time in seconds, and the share of the attempts of requests that began during the fault which timed out. **Bold** marks a broken promise: a refusal p99, or the time itself. Faults hit the whole tier; network faults at the gateways lie
between them and the clients. Lost disks hit one replica of each group, which is as many as the store is built to survive.

#### 4 s

| Fault | Gateways | Pricing | Ledgers | Store | Store leaders |
|---|---|---|---|---|---|
| `freeze` | 0.1; 74% | 0.1; 4% | 0.1; 3% | 0.1; 3% | 0.1; 3% |
| `crash` | 1.8; 10% | 2.7; 2% | 0.8; 2% | 10.1; 2% | 0.0; 2% |
| `cpu_starvation` | 0.1; 0% | 0.4; 2% (**146 ms**) | 0.3; 1% | 0.2; 7% |  |
| `rolling_restart` | 4.9; 0% | 0.0; 0% | 2.2; 2% | 11.5; 0% |  |
| `clock_step` | 0.1; 0% | 0.1; 0% | 0.1; 0% | 0.1; 0% |  |
| `slow_sync` |  |  |  | 0.1; 0% |  |
| `stalled_sync` |  |  |  | 0.1; 3% |  |
| `full_disk` |  |  |  | 0.1; 3% |  |
| `power_loss` |  |  |  | 5.2; 3% |  |
| `empty_disk` |  |  |  |  | 0.1; 2% |
| `old_disk` |  |  |  |  | 0.1; 1% |
| `drop` | 0.1; 74% | 0.1; 3% | 0.1; 3% | 1.7; 5% | 0.1; 4% |
| `reset` | 0.1; 3% | 0.1; 5% | 0.1; 4% | 0.1; 6% |  |
| `delay` | 0.1; 14% | 0.1; 6% | 0.1; 1% | 0.1; 0% |  |
| `hold` | 0.1; 80% | 0.1; 3% | 0.1; 3% | 0.1; 3% | **not seen**; 3% (**114 ms**) |

#### 10 s

| Fault | Gateways | Pricing | Ledgers | Store | Store leaders |
|---|---|---|---|---|---|
| `freeze` | 0.4; 89% | 0.1; 2% | 0.1; 1% | 0.1; 1% | 0.1; 2% |
| `crash` | 2.6; 15% | 1.7; 0% | 12.2; 0% | 11.6; 1% | 0.1; 1% |
| `cpu_starvation` | 0.1; 0% | 0.4; 1% (**127 ms**) | 0.1; 1% | 0.1; 3% |  |
| `rolling_restart` | 0.1; 0% | 0.1; 0% | 2.0; 0% | 0.0; 0% |  |
| `clock_step` | 0.1; 0% | 0.1; 0% | 0.1; 0% | 0.1; 0% |  |
| `slow_sync` |  |  |  | 0.1; 0% |  |
| `stalled_sync` |  |  |  | 0.1; 1% |  |
| `full_disk` |  |  |  | 0.1; 1% |  |
| `power_loss` |  |  |  | 8.9; 2% |  |
| `empty_disk` |  |  |  |  | 0.2; 1% |
| `old_disk` |  |  |  |  | 0.1; 1% |
| `drop` | 0.1; 90% | 0.1; 1% | 0.1; 1% | 0.1; 1% | 5.1; 1% |
| `reset` | 0.1; 3% | 0.1; 5% | 0.1; 14% | 1.4; 16% (**147 ms**) |  |
| `delay` | 0.1; 52% | 1.2; 5% (**127 ms**) | 1.7; 2% | 0.1; 0% |  |
| `hold` | 0.1; 91% | 0.1; 1% | 0.1; 1% | 0.1; 1% | 0.1; 2% |

#### Chaos

| Seeds | | | | | |
|---|---|---|---|---|---|
| 1-5 | 0.0; 5% | 0.1; 3% (**131 ms**) | 0.1; 7% | 0.0; 1% | 0.1; 2% |
| 6-10 | 0.1; 2% | 0.3; 1% | 0.0; 2% | 0.0; 83% | 0.1; 43% |
| 11-15 | 0.1; 44% | 0.1; 1% | 4.7; 0% | 0.6; 5% | 7.4; 0% |
| 16-20 | 0.0; 3% | 0.1; 5% | 0.0; 42% | 0.1; 6% | 0.0; 42% |

### Shipped scenarios

`./tallowpay drill SCENARIO --seed N` on such machines, once for each of seeds 1 to 3, on commit `4c317ff`, or `dea0085` where starred. Capacity was searched on the same machine, some minutes before at most
for the starred ones and up to twenty for the others; one `silent-gateway` run used another machine's figure. A run passes only if its [thresholds](../docs/scenarios.md#thresholds) hold too. The five promises held in all.

| Scenario | Passed | Slowest recovery (s) | Fewest checkouts finished | Worst amplification | Misses |
|---|--:|--:|--:|--:|---|
| `all-gateways-silent` | 3 of 3 | 0.1 | 99.9% | 1.148 | |
| `doubling` | 3 of 3 | | | 1.026 | |
| `grey-node` | 3 of 3 | 0.1 | 100.0% | 1.018 | |
| `hot-merchant`* | 3 of 3 | 0.4 | 99.9% | 1.180 | |
| `ledger-stall`* | 3 of 3 | 0.1 | 100.0% | 1.171 | |
| `ledger-stall-10s` | 3 of 3 | 0.1 | 49.3% | 1.187 | |
| `ledger-stall-patient` | 3 of 3 | 0.1 | 100.0% | 1.171 | |
| `lockstep` | 3 of 3 | 0.1 | 70.0%; of our own clients', 99% | 1.174 | |
| `partition` | 3 of 3 | 0.1 | 100.0% | 1.163 | |
| `rebuild`* | 3 of 3 | 0.1 | 100.0% | 1.014 | |
| `repeated-stalls` | 3 of 3 | 0.1 | 99.9% | 1.168 | |
| `retail-stall` | 3 of 3 | 0.9 | 100.0% | 1.184 | |
| `rude-crowd` | 3 of 3 | 0.1 | 44.0% | 1.128 | |
| `shared-budget` | 2 of 3 | 0.1 | 18.5%, as intended | 1.116 | seed 3: 91.7% of cart edits finished, not 99% |
| `silent-gateway` | 3 of 3 | 0.1 | 100.0% | 1.113 | |
| `slow-leader` | 3 of 3 | 0.1 | 100.0% | 1.014 | |
| `slower-for-good` (seed 1*) | 3 of 3 | 0.1 | 100.0% | 1.019 | |
| `steady` | 1 of 3 | | | 1.021 | seeds 1 and 2: p99 57 and 60 ms, not 50; nothing was refused |
| `store-failover` | 3 of 3 | 0.5 | 100.0% | 1.162 | |
| `supervised`* | 3 of 3 | 0.1 | 48.5% | 1.186 | |
| `zone-loss` | 3 of 3 | 0.4 | 100.0% | 1.060 | |

- `overload` has [its own figures](#three-times-capacity), and so do [`cold-restart`, `power-loss` and `rolling-restart`](#cold-starts).
- `supervised-naively` is meant to fail, and was run once, on `dea0085`. It restarted six healthy nodes and resized a tier 18 times, and so made a 10 s stall last 20 s longer. With our signals nothing is touched.

## Comparing policies


**`coordinated` lost no stalled checkout in any of six runs. The best alternative under 1.2x, `netflix-spread`, lost 1 to 41.** That meets the goal of losing at most half as many, but the two
are close: neither loses one checkout in 3,000. The alternatives that pass 1.2x recover from these stalls as fast as we do, in most runs.

`small` on 8-core virtual machines (AMD EPYC), load generator included, at 85% of the capacity measured just before, for seeds 1, 2 and 3:

```sh
./tallowpay compare compare-4s --out out/4s --topology small --seed 1 --policies coordinated,netflix-spread,resilience4j,netflix,naive
```

The first two rows of each table are from commit `4c317ff`, at 23,500 to 45,400 checkouts a second. The other three are from an earlier pass of all five on `f01e9c2`, at 28,700 to 58,900. In that pass `coordinated` lost
0, 0 and 0 against `netflix-spread`'s 1, 0 and 6 in the short stall, and 0, 0 and **7** against 1, 2 and 5 in the long one. Cells are the worst of the three seeds, or all three. The wait is the median for the stalled checkouts that finished.

**`compare-4s`:** the ledger frozen for 4 s, callers who wait 30 s.

| Policy | Recovery | Checkouts lost | Wait | Worst load on a tier | Refusal p99 | Promises broken |
|---|---:|---:|---:|---:|---:|---|
| `coordinated` | 0.1 s | 0; 0; 0 | 15 s | 1.17x | 4 ms | none |
| `netflix-spread` | 0.1 s | 26; 41; 1 | 16 s | 1.18x | 3 ms | none |
| `resilience4j` | 0.3 s | 369; 196; 290 | 8 s | 1.49x | 7 ms | `amplification`, `no_expired_work` |
| `netflix` | 15.2; 0.1; 0.1 s | 47,973; 4,307; 9,191 | 7 s | 2.03x | 153 ms | `amplification`; `recovery` once |
| `naive` | not seen | all | | 9.7x | | all but `durable_once` |

**`compare-10s`:** frozen for 10 s, callers who wait 90 s.

| Policy | Recovery | Checkouts lost | Wait | Worst load on a tier | Refusal p99 | Promises broken |
|---|---:|---:|---:|---:|---:|---|
| `coordinated` | 0.1 s | 0; 0; 0 | 40 s | 1.17x | 4 ms | none |
| `netflix-spread` | 0.1 s | 1; 1; 1 | 48 s | 1.16x | 3 ms | none |
| `resilience4j` | 0.1; 4.6 s | 24; 1,128 | 16 s | 2.18x | 70 ms | `amplification`, `no_expired_work` |
| `netflix` | 0.1 s | 100,724; 243,216; 501,397 | 7 s | 2.04x | 5 ms | `amplification` |
| `naive` | not seen | all | | 16.1x | 1,976 ms | all but `durable_once` |

`resilience4j`'s third long run was void: it did not recover, and the generator fell seconds behind. So did the generator in `naive`'s third. `netflix` was already refusing before the stall in its third, and `naive` in its first short one.
`naive` breaks `refusal_final` by taking too long to close a key. Each device here calls every few seconds, which drains gRPC's throttle sooner than one call in 25 s would; that probably accounts for most of `netflix`'s losses.

### Other faults

One configuration has to serve them all. These are shipped scenarios at 70% of capacity, on commit `d8144c2`, shortly before release 0.2.0, and were not compared again: the worst load on a tier, and the fewest checkouts finished, over three seeds.

| Scenario | `coordinated` | `netflix-spread` |
|---|---|---|
| `ledger-stall-10s` (patience 30 s) | 1.18x; 30% (48% and 49% in the other seeds) | **1.53x**; 99.98% |
| `repeated-stalls` | 1.19x; 99.99%, after 8 s | **1.25x**; 99.9%, after 15 s; refusal p99 1.9 s |
| `lockstep`, foreign clients included | 1.18x; 66% | **1.71x**; 100% |
| `all-gateways-silent` | 1.18x; 98% | 1.18x; 100%; refusal p99 717 ms |
| `store-failover` | 1.17x; 100% | 1.07x; 100% |

`coordinated` kept the five promises in all 15 runs, and `netflix-spread` in 3. But `coordinated` missed a threshold of the scenario or `warm_checkouts` in 6 of them, five on one slow machine.

### Where an alternative wins

- **With no CPU to spare, the book loses checkouts.** Each hiccup displaces booked retries, and a caller whose retry is refused `unread` loses its slot and seldom finds another. In five runs of `compare-10s` at fixed rates,
  four of them more than the machine then carried, we lost 0.1 to 66%; no rival ran beside those. In one side-by-side run at 83,000 a second on an earlier build, we lost 2,109 and `netflix-spread` lost 1.
- **`netflix-spread` all but ties on the two stalls,** with no tickets and no shared budget. Its bound holds only while a stall is under a fifth of the callers' patience, and any refusal, however brief its
  cause, costs a caller half its patience on average.
- **With capacity to spare, passing 1.2x saves checkouts.** See `ledger-stall-10s` and `lockstep` above. The bound is insurance for when that capacity is not there, and this is its price.
- **Tuned rivals recover as fast** from the two stalls: in 10 of 12 runs `resilience4j` and `netflix` were back within 5 s, and in 9 within 0.3 s.
- **`resilience4j` and `netflix` finish most checkouts two to six times sooner,** since their retries begin after about 6 s and wait for no budget.

### Where naive retries collapse

![Goodput and attempts through a 4 s ledger stall, under coordinated and under naive](collapse-0.1.0.svg)

```sh
./tallowpay compare collapse --out out/collapse --topology tiny --capacity 30000 --policies coordinated,naive
```

The ledger is frozen for 4 s, and the load goes on for another 66 s. The table is `naive` on `tiny`, one such machine and commit `d8144c2`. The chart is from release 0.1.0, which collapsed from 10,000 checkouts/s.
On `small` and commit `4c317ff`, at half of capacity (24,500 a second), `naive` reached 12.3x, finished no stalled checkout and did not recover; `coordinated` finished all, and was back in 0.1 s.

| Checkouts/s | Seeds | Recovery | Stalled checkouts finished | Worst load on a tier |
|---:|---:|---:|---:|---:|
| 7,500 | 1 | 1.1 s | 92% | 12.7x |
| 10,000 | 1 | 2.3 s | 70% | 9.9x |
| 12,500 | 1 | not within 66 s | 1.6% | 12.3x |
| 15,000 | 1, 2, 3 | not within 66 s | 0.9% | 11.5x |

The retries keep the queues longer than the timeouts, so every answer comes too late and causes more retries.

## Cold starts


On `small`, with the 15 nodes and the load generator on one 8-core virtual machine (AMD EPYC), at commit `ad8c93e`. Each seed had a machine of its own, whose capacity had measured 39,800, 46,200 and 35,100 checkouts
a second some ten minutes before. The [fault matrix](#the-fault-matrix) has the cases at 85% of capacity.

| `./tallowpay drill SCENARIO --topology small --seed N` | Requests a second | Passed, of seeds 1 to 3 | Recovery (s) | Refusal p99 (ms) |
|---|--:|--:|---|---|
| `power-loss` | 24,500 to 32,500 | 2 | 4.5, 2.9, **10.2** | 32, 7, 55 |
| `rolling-restart` | 17,600 to 23,300 | 2 | 1.0, 0.1, 5.1 | 53, 17, **145** |

Seed 3's machine was already failing over 1% of its checkouts before the fault. `cold-restart` passed on all three seeds on `dea0085`, at 15,000 to 26,600 a second:
it recovered in 1.0 to 1.5 s, and no tier passed 1.183x.
[Earlier passes](cold-pricing.md) were worse.

## The library

One run each on an AMD EPYC with OpenJDK 17: with the library of `bc1c6f2` on 16 cores, and without it on two.

| | Amplification at the worst service | Recovery |
|---|---|---|
| gRPC chain | 1.132 | under 0.1 s |
| Spring Boot | 1.157 | under 0.1 s |
| Spring Boot without the library | 1.755 | 0.7 s |
| gRPC chain without the library | 1.024 | under 0.1 s |

The unguarded gRPC chain passes too: with a 30 s deadline and a thread for every call, it just holds 800 calls until the
thaw, and answers them sooner than the retry budget would. The guarded one refuses them at once.

### Cost per call

Nanoseconds to admit one call and record its success, with JMH's 99.9% interval. All threads share one instance and do
nothing else, so the second column is the worst contention that four threads can make.

| | 1 thread | 4 threads |
|---|---|---|
| `Gate` | 123 ± 9 | 881 ± 162 |
| `Gate` and `RetryBudget` | 215 ± 89 | 2,469 ± 1,423 |
| concurrency-limits 0.5.4, `SimpleLimiter` with Gradient2 | 180 ± 33 | 3,544 ± 1,863 |
| Resilience4j 2.4.0, circuit breaker and bulkhead | 118 ± 14 | 644 ± 37 |
| An edge `Door` and a `Route`: a whole request, with its headers parsed | 1,514 ± 199 | 7,298 ± 2,467 |

Resilience4j is cheaper: the gate and budget take about twice as long on one thread, and two to six times on four. They are level
with concurrency-limits. A whole guarded request costs several times any of these, and one door saturates at about 550,000
requests a second.

Measured with `bench/call-cost/run` on `bc1c6f2`: JMH 1.37, JDK 25, five cores of an AMD EPYC that a build was also using, 3 forks of 4 iterations of 400 ms
after 3 to warm up. The other libraries have their default settings.

## The outside audit


Commit `012ec18`, with `--seed 3`, as root, each run once. **No run found a wrong answer or a lost write. The three full runs on one machine
failed on the time that refusals take, and one of them on amplification at the gateways.**

Each run had an 8-core AMD EPYC virtual machine on shared hosts; the old keys and the broken builds had 8 cores of a larger one. The runs were
also made on `bc1c6f2`, which differs in how nodes share and compile on the CPUs.

| Run | Options | Size | Result | On `bc1c6f2` |
|---|---|--:|---|---|
| Default | | 337,566 requests | **Failed** | Failed: refusal p99 of 110 and 128 ms |
| Varied | `--callers varied` | 344,249 | **Failed** | Passed |
| Library | `--callers library` | 332,365 | **Failed** | Failed: refusal p99 of 312 ms |
| Machines | `--attach --callers varied --rate 600`, TLS | 290 s | Passed | Void at `--rate 1200`: in one round the generator ran 190 ms late, with 1.41 at the gateways and a refusal p99 of 153 ms |
| Crowds | `--crowds` | 850,818 paid | Passed | Passed |
| Old keys | `--old-keys` | 2.3 million keys, 3.4 million returns | Passed | Passed, also through a rolling upgrade |
| Cold upgrade | `--upgrade-from` 0.2.0, `--rounds single-nodes checkpoints power-loss` | 125,790 | Passed | Passed |
| Rolling upgrade | The same, `--rounds rolling-restart lost-disks power-loss` | 127,588 | Passed | Failed: 1 of 71,809 attempts ended `unknown` |

As root, these runs could not show that a node of `012ec18` may exit at its start for other users. `52b31cc` mends that. On it, an unprivileged user's run of
`--rounds ledger-stall partitions kill-all lost-disks` passed, with 108,683 requests.

Two runs were repeated on the release's last code, `dea0085`, on 8 cores of the larger machine, and passed. The default had 308,076 requests, with 1.174 at the gateways
and a worst refusal p99 of 45 ms; the cold upgrade had 154,624, with 87 ms. Neither break is known to be mended: both come and go, and this is other hardware.

The machines were three, each with a gateway, a pricing node, a ledger and two store nodes; a fourth ran the audit. They had ten rounds: every ledger frozen for 4 s,
the store for 10 s, and a gateway for 4 s; the whole store killed; `lost-disks`; one machine cut off for 6 s, and then two; one paused for 4 s with its clock set back ten minutes;
every gateway killed; and a power cut on all three, which dropped their unsynced writes.

| Promise | Verdict | Default | Varied | Library | Machines |
|---|---|--:|--:|--:|--:|
| `durable_once`: applied writes and events that match, with money conserved | Held | 129,384 | 127,270 | 128,400 | 82,335 |
| `durable_once`: cart lines | Held | 70,174 | 69,869 | 70,452 | 38,333 |
| `refusal_final`: refused attempts, none with an effect | Held | 79,087 | 83,064 | 46,323 | 31,216 |
| `refusal_final`: slowest close, of 15 s | Held | 5.9 s | 8.9 s | 6.3 s | 3.3 s |
| `amplification` at the gateways, of 1.2 | **Broken** | **1.323** | 1.178 | 1.185 | 1.128 |
| `amplification` behind the gateways | Held | 1.145 | 1.123 | 1.134 | 1.126 |
| `no_expired_work`: writes that expired at a frozen tier, none applied | Held | 15,904 | 15,893 | 10,932 | 6,606 |
| `recovery`: slowest, of 15 s | Held | 5.1 s | 6.8 s | 4.6 s | 2.3 s |
| `recovery`: worst refusal p99, of 100 ms | **Broken** | **177 ms** | **168 ms** | **206 ms** | 28 ms |
| A hint on every 429, 503 and 504 | Held | 102,861 | 108,801 | 57,851 | 40,931 |
| Answers in the documented form; results, declines and replays right | Held | 402,032 | 410,742 | 363,101 | 247,373 |
| Lists and pages of events without gap or repeat | Held | 14,793 | 19,537 | 18,632 | 27,620 |
| Reads that show every credit within 1 s, when healthy | Held | 6,820 | 9,039 | 8,600 | 18,107 |
| Totals with a price at most 1 s out of date, when healthy | Held | 30,381 | 29,838 | 31,038 | 31,522 |
| Oldest replaced price in use, of 30 s | Held | 23.6 s | 24.1 s | 23.7 s | 9.9 s |
| Health probes that stay green through other nodes' faults | Held | 5,531 | 5,551 | 5,524 | 7,341 |
| Probes of bad input and of other callers' data | Held | 60 | 60 | 60 | 60 |
| Probes in the trials: limits, HTTP/1.1, HTTP/2, draining, prices, health | Held | 368 | 368 | 368 | |

**Not tested:** expired work that leaves no trace, faults and settlement near capacity, and the performance figures. [The list](../harness/audit/promises.md) has the rest.

### The breaks

| Promise | Round | What happened |
|---|---|---|
| Refusal p99 | `tier-crashes`, `kill-all`, `blackout` | 104 to 206 ms in seven of these nine rounds, in which [many nodes start at once](../docs/overload-reference.md#cold-starts) on the gateways' machine. In one of the seven the generator was late too. No other round passed 95 ms. |
| Amplification at the gateways | `partitions` | One of two gateways got its clients back. For 0.5 s, callers whose connection had timed out still left for the other, on top of the new callers. |
| A stopping node loses no request | `rolling-restart`, on `bc1c6f2` only | An attempt was unanswered for 270 ms as a pricing node started, and the round then froze the store's leaders. It had no effect. Why it was slow is not known. |

### The crowds

| | `012ec18` | `bc1c6f2` |
|---|--:|--:|
| Capacity found before and after the overload, a second | 5,184; 12,899 | 7,465; 8,958 |
| Goodput, of the lower | 204% | 132% |
| Good answers over 100 ms | 0.2% | 0.2% |
| Checkouts good beside lower classes, a hot shopper and a hot merchant | 100.0% each | 100.0% each |
| False tickets and marks that passed, at most; true tickets | 7.1%; 100% | 9.2%; 100% |

The searches differ widely, so the goodput's verdict is weak. On `012ec18` the lower classes did not overload the cluster, so only the earlier run tested priority.

### Broken builds

Each failed, as it must.

| Defect | Round | Money writes and events that did not match |
|---|---|--:|
| `no-sync` | `power-loss` | 4,860 of 15,806 |
| `no-key-check` | `ledger-stall` | 766 of 17,584 |
| `trust-own-disk` | `lost-disks` | 1,456 of 21,561 |

## Known breaks at the release

| Promise | When |
|---|---|
| `recovery`: refusal p99 | Up to 3 times the limit when [a gateway starts beside the other nodes of its machine](../docs/overload-reference.md#cold-starts), even in light traffic. Up to 2.5 times near capacity, when the pricing tier is starved of CPU or a gateway has none to spare. |
| `recovery`: 15 s | On a machine with no CPU to spare: once in each pass of the matrix, and in one of three runs of the peak on one machine, at 31 s. |
| `amplification` | At the gateways, 1.32x in one of 16 plays of a cut that heals for callers who must open a connection; 1.41x once on several machines, where the generator ran late. |
| `no_expired_work` | In two runs on six machines, booked retries with 20 ms of patience left were started up to 69 ms late; the checker allows nothing for the link between machines. The client now sends none with under 200 ms left, but that drill was not run again. |
