# Compile less, and from a real profile

## The problem

At 85% of capacity a store that restarted whole took 6 to 11 s to recover, against a goal of 5, and after any restart refusals were slow. I suspected the store's own path: the log, RocksDB, the rejoin rule, the election. Sampling
`/proc/PID/task/*/schedstat` twice a second through a drill (`small`, 8 cores, 46,000 checkouts/s, recovery 9.3 s) acquitted most of it. A replica led 0.4 s after it had started. The machine was simply full for ten seconds:

| The six stores, in the 16 s after launch | CPU-seconds |
|---|--:|
| C2, the optimising compiler | 22 |
| C1 | 5 |
| Applying the log again, in cold code and with no heads cached | about 6 |
| Starting the JVMs | about 2.5 |

[cpu-priority.md](cpu-priority.md) is about when and where that work runs; this page is about doing less of it. About five cores are left beside the gateways and the load generator, so every five CPU-seconds saved are one second of recovery.

The start-up cache made it worse. Its training sent 400 requests, too few for C2 to compile anything of ours, so it held next to no profiles. And a JVM that has training data trusts it: what was not hot there waits 100 times as long as usual for C1
and 250 times as long for its profile (`Tier0ProfileDelayFactor`, `Tier2ProfileDelayFactor`).

## Options

To compare flags quickly, one drill crashed the store again and again, and each start read other flags from a `-XX:VMOptionsFile`. Each row is one start, and only rows of one table compare: the same machine varied by half within minutes.
Goodput is in thousands a second, for each second after launch.

First, a cache for each tier, trained under load. At 46,000/s:

| Flags | C2, CPU-s | Goodput | Loop and apply thread later, us a checkout |
|---|--:|---|--:|
| None | 38 | 0 0 0 0 5 12 3 2 7 10 6 22 | 49 |
| Profiles not replayed | 27 | 0 0 0 0 0 9 14 16 28 38 45 51 | 47 |
| **Little inlining, few loop optimisations** | 15 | 0 0 0 11 35 42 48 50 46 39 43 51 | 43 |
| C1 alone | 0 | 0 0 16 39 49 47 49 49 46 45 42 47 | 76 |

A better training alone was the worst of all, which I had not expected. With a profile at hand, each method goes to C2 at its first report, after 2,048 calls, and with every branch kept ([first-fault.md](first-fault.md)) each compilation is huge.
C1 alone recovers best, and costs 60% more for good. Inlining still less (`FreqInlineSize=50`, six levels) saved nothing more: 14 to 15 CPU-s, spent on more and smaller methods.

Second, when a method reports (`Tier2InvokeNotifyFreqLog`). At 39,000/s on a slower machine, where the default had cost 19 in an earlier drill:

| Calls before C2 | C2, CPU-s | Goodput | Later, us a checkout |
|---|--:|---|--:|
| 2^15 | 11 | 0 0 0 23 28 29 34 41 42 | 51 |
| 2^17 | 9 | 0 0 7 28 27 22 31 40 33 | 54 |
| 2^19 | 4 | 0 0 21 34 29 25 36 40 39 | 57 |

In 18 more starts, 2^16, 2^17 and 2^18 could not be told apart. 2^16 was chosen because a pricing node at 10,000 calls a second must get there within a drill's 15 s of warm-up.

I tried 2^12 for gateways alone, so that their rehearsal would reach C2. Refusal p99 in their rolling restart went from 161 to 75 ms on one machine and from 52 to 106 ms on another, so all tiers keep one value.

Going lower everywhere, to use the idle start of a warm-up, did not help: with 2^12 and 2^14 C2 was as busy or busier when the warm-up ended (four drills each).

That finding did not last. With the cheaper compilations below, and 0.3.0's code, 10 of 28 matrix drills still failed `warm_checkouts`, with C2 at work as the warm-up ended: at 30,000 a second a pricing node reaches 2^16 calls
just then. So we ran the three values in turn on five 8-core machines, at 95% of each one's capacity, and measured the 8 s after the warm-up. One machine had slowed to half its capacity and is left out. Medians of 6 or 7 drills:

| Calls before C2 | C2, cores | p99, ms | CPU-µs a checkout |
|---|--:|--:|--:|
| 2^16 | 1.6 | 87 | 177 |
| **2^14** | 0.7 | 49 | 163 |
| 2^12 | 0.6 | 52 | 154 |

2^14 was chosen, since a restart under load pays for every extra compilation at once.

Third, cheaper compilations, one drill for each figure, with the whole cluster on the same flags:

| Flags | A restarted store tier's C2, CPU-s, on three machines |
|---|---|
| **As above** | 12.0; 14.2; 8.9, 11.0 |
| Branches never taken are pruned again, now that the training takes most | 9.4; 12.9; 8.0, 9.2 |
| No escape analysis, and three more phases off | 10.3; not run; not run |
| Four levels of inlining | not run; 14.0; not run |

Pruning saves about 15%. It would bring back recompilation at the first fault of any kind that the training lacks, and at every first fault for a node without the cache, so it stays off.

Both delay factors are set to 1, so that code which the training leaves out, such as TLS, is compiled as in any JVM.

## The training

One JVM used to run all tiers. Now a real cluster runs, and one node of each tier records, so no tier inherits another's receiver types or compiles another's methods. Part of the cluster is crashed, so stalls, refusals, retries, log recovery and
an election are in the profiles.

| Training | CPU-s, on 8 cores | A store's compilations in a drill: C1 plain, C1 profiling, C2 |
|---|--:|---|
| 400 requests in one JVM | 15 | not counted |
| 14,000 requests, C2 as in production | 100 | 3,263, 373, 628 |
| **9,000 requests, and a C2 that hardly inlines** | 70 | 3,245, 349, 655 |

It only matters that C2 compiled a method there, so that its profile is kept. The price is 15 s on 8 cores and 47 s on 2, once for each build, and 150 MB for 43. The demo goes without.

A third of what a starting store compiled in its first seconds was the JDK's code for reading jars and generating classes, hot in the training only because that has no cache. The training now excludes it; the gain was too small to measure.

## The first request of a kind

Drills used to close a few keys in their warm-up, because the first close made every node on its path recompile for about a second. That is gone from the harness. The training sends every kind, and what is still thrown away is small: with
`-XX:+PrintCompilation`, a drill with two crashes of the store discarded 6 to 10 of C2's methods in each of the four nodes that I looked at.

## The gateway's rehearsal stays

With a trained cache I hoped to delete [the rehearsal](cold-gateway.md). All gateways killed, at 39,000/s:

| Rehearsal | Recovery (s) | Refusal p99 (ms) |
|---|---|---|
| None | 0.6, 0.7 | 230, 274 |
| One pass of 339 requests | 0.6, 0.7 | 36, 81 |
| 0.3 s | 0.8, 0.6 | 155, none refused |
| **1 s**, 10,000 requests | 1.3 | none refused |

On a full machine that second gave as few as 4,400 requests, so the rehearsal is now 10,000 requests, cut off at 3 s.

The other tiers get none. A cold gateway must refuse quickly, while a cold inner node may be slow, since the gateway refuses for it. And a store that rehearsed would spend the CPU that its recovery is short of.

## Not built

- **Filling the head cache from the newest file.** Reading heads one by one is a third of a cold apply thread's time, 2.6 CPU-s in all. That is half a second of recovery, for a new way to serve a stale balance.
- **Huge pages.** 65% of a cold store's collection pauses is the kernel clearing fresh pages, which is slow on these virtual machines. `-XX:+UseTransparentHugePages` made no difference that five starts could show.

## Where it ended

With [cpu-priority.md](cpu-priority.md), at `a056dd9`: `matrix --only '^(crash|rolling_restart|power_loss)'`, one drill a case, on two 8-core virtual machines at 38,000 and 40,500/s. Each cell is recovery in seconds and refusal p99 in ms, for the 4 s and the 10 s case.

| | Gateways | Pricing | Ledgers | Store | Store leaders |
|---|---|---|---|---|---|
| `crash` | 2.9, **116**; 1.7, **131** | 2.0, 29; 3.4, 15 | 2.8, 21; 1.7, 7 | 4.4, 29; 3.1, 6 | 0.1, 56; 0.1, 21 |
| `rolling_restart` | 0.5, 35; 0.0, 52 | 2.0, 53; 0.0, 73 | 3.4, 45; 0.0, 37 | 4.8, 50; 1.0, 37 | |
| `power_loss` | | | | 4.2, 21; 2.9, 7 | |

All 20 met their recovery goal, some narrowly, and 18 held all five promises. Two things are left:

- When all gateways return, 90% or more of the slow refusals are one gateway's, in its first second. In the run whose logs I read it had opened 0.2 s before the other, and so had every caller to itself.
- Four of the ten drills on one machine applied only 96 to 98.7% of their checkouts before the fault, which fails `warm_checkouts`, so 15 cases passed. A new cluster is barely warm after 15 s at that load.
