# 250 processes on one machine

**Problem.** The goal was 80,000 checkouts/s through the `tallowpay` topology on one 32-core machine, generator included. After five tries it is
reached in **two runs of three**; the figures are in [results-0.3.0.md](results-0.3.0.md#performance). Unless a section says otherwise, runs are on an otherwise idle 32-core AMD EPYC virtual
machine, three for each row, taken in turn.

## First try: the harness fell over

With a 36 s warm-up, 2 ms or 3 ms between turns made no difference: goodput stayed under 11,000/s and then fell to nothing, and all six
runs ended with the generator out of file descriptors. Two causes were found by reading the code and the scheduler's settings, and
fixed together:

- Each node ran in a session of its own, and Linux's autogroups share CPU out by session. On a full machine the whole generator had
  the weight of one node in 251. Crowded drills now keep their nodes in the generator's session, at niceness 10.
- The generator opened a connection whenever one went quiet, without bound. See [load-generator.md](load-generator.md).

## Second try: the machine is full

`./tallowpay drill peak` with a 100 s warm-up, 3 ms between turns (2 ms in stores), store rounds up to 8 ms apart, and huge pages.
Each run was stopped 8 s after the warm-up, as it had clearly failed. Cores are means over the last 6 s, and approximate.

| Compiler | Goodput of 80,000/s | Gateways | Pricing | Ledgers | Stores | Generator |
|---|---|---|---|---|---|---|
| C1 only, in every tier | 5,400-9,700 | 12.5 | 3.2 | 3.3 | 6.9 | 3.1 |
| C1 only in pricing and ledgers | 7,300-11,500 | 7.3 | 6.0 | 3.1 | 7.5 | 3.2 |

C1 alone costs the gateways 70% more, so they keep C2. C1 for pricing and ledgers was a judgement, not a measured gain:
no run compared it with C2 under the repaired harness.

**Wrong guesses.** An estimate from the bare forwarder put the whole at about 25 cores, and a longer warm-up was expected to settle it.
Instead the inner tiers use 17 cores to serve a tenth of the load, so their cost follows turns and links, not requests. Goodput this far
under the offered rate also suggests that limits which follow queueing delay mistake a wait for a CPU for overload, while refusing
70,000/s keeps the machine full. The third try follows that up. The highest rate that this topology holds on one machine was not measured.

## Third try: the limit was at its floor

The collapse was the concurrency limit at its floor: the pause between turns, of which a checkout's path has eight, was counted as
queueing. 400 routes with 2 calls each and a round trip of 80 ms carry 10,000/s, which is what the second try saw. The fix is "Do not
count the pause between turns as queueing".

**A half-size model** had 20 gateways, 60 pricing nodes, 30 ledgers and 15 stores on 16 cores, with builds running on some of those
cores, and a ramp to 40,000/s. One run each:

| Compiler and pause | Reached 40,000/s after | Then |
|---|---|---|
| C1 in pricing and ledgers, 4 ms | about 95 s of load | held it for the last 6 s |
| C2 everywhere, 3 ms | about 100 s | fell back to 31,000-35,000/s; in the last 20 s, p50 40 ms, p99 241 ms, 91% good |

Over its ramp the first used 3.7, 4.3, 2.9 and 3.5 cores, from gateways to stores. Its profile at 22,000/s was pricing 29%, ledgers 20%,
stores 19%, gateways 17% and the generator 5%; 20% of the whole was in the kernel.

**At full size the fix was not enough.** `./tallowpay drill peak --topology tallowpay` ran on a fresh 32-core virtual machine, old and
new in turn. Old is bba0cfe, with a 100 s warm-up; new is b495cd2, with the fix, a 130 s warm-up and other changes. Goodput is in
thousands a second, of 80 offered, over the 2 s up to each time after the warm-up. The ledgers stall from 10 s to 14 s. Cores are means
over those 70 s. The last column is how long the virtual CPUs waited for the host's in all, of about 9,400 core-seconds a run.

| Run | 10 s | 20 s | 30 s | 40 s | 50 s | 60 s | 70 s | Pricing | Ledgers | Stores | Wait in s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Old 1 | 15.7 | 14.2 | 13.6 | 14.9 | 16.5 | 17.3 | 20.9 | 7.5 | 3.7 | 6.4 | 45 |
| New 1 | 14.9 | 12.7 | 17.3 | 19.4 | 17.8 | 12.3 | 13.2 | 6.1 | 3.3 | 5.9 | 721 |
| Old 2 | 10.6 | 9.6 | 10.3 | 11.2 | 15.1 | 15.3 | 18.1 | 7.2 | 3.6 | 6.1 | 580 |
| New 2 | 26.0 | 27.7 | 27.3 | 27.0 | 25.7 | 29.0 | 31.7 | 7.2 | 3.9 | 6.6 | 186 |
| Old 3 | 9.4 | 8.8 | 9.2 | 11.2 | 10.7 | 9.8 | 7.5 | 6.1 | 3.2 | 5.7 | 955 |

A third new run was stopped for lack of time while it set prices. The other five were stopped after 288 s, in their audits, so none has
a verdict on any promise. The script kept neither latencies nor the cores of the gateways and the generator.

The best run carried a third of the load before the stall. For both commits goodput falls as the wait for the host rises, and the ranges
overlap, so these runs suggest a gain and do not establish one. The half-size model did not predict the full size; see the catalog, below.

## Fourth try: count the cores by thread

Reading each thread's `schedstat` every 10 s, by tier and kind, showed five costs. A model a quarter of the size carried its load at a p99 of 78 ms and showed
hardly any of the first, which grows with nodes times products. So the work was done on one of four fifths, on 24 cores.

| Cost | How it showed | Change |
|---|---|---|
| 120 copies of the catalog | Pricing at twice the ledgers' CPU, all through the warm-up | [One scan for all nodes](catalog-copy.md) |
| Turns of two or three calls | Pricing and ledgers at 10.7 cores of 24 | [Shifts](shifts.md): 6.2 with all nodes at work, 3.5 with a third |
| Code that stayed interpreted | All gateways' C2 threads at 4.6 cores together, 65 s after the start. The compiler's log had the admission code's *first* compilation there. | The start-up cache's thin profile had delayed it. The delay is off, and this topology sends code to C2 after 2^13 calls, not 2^16, since a turn comes only 200 times a second. |
| Calls leaking out of lanes | By reading `PeerScore` | [shifts.md](shifts.md) |
| False bunches | By reading `PeerClock`: a link's best delay was the least of 800 ms, which on a quiet link is one or two samples. If they were late, the next calls looked early, and were held. | A period needs eight samples. |

The last two were not measured alone. Nor was making the loop a `FastThreadLocalThread`, without which Netty keeps no pools for it.

What is left at 62,000/s on the model, of 24 cores: gateways 3.8, pricing 1.9, ledgers 1.6, stores 8.7 and the generator 1.8. Applying commands
is 4.6 of the stores' share, and the largest single cost; its profile is flat.

**Wrong guesses.** That system calls and context switches were the cost: the kernel had 17%. That C1 was the right compiler for quiet nodes: once a third of them
do the work, C2 repays itself within the warm-up.

**The models promised more than the machine gave.** The model held 62,000/s at a p99 of 35 ms with a quarter of its cores idle, and a half-size one on 16 cores
was back within 2 s of the stall. At full size one run in three was clean before the stall, and none recovered in time. A clean run's nodes use 21 cores. In the
overloaded trial runs, all threads together never used more than 28 of the 32 cores and mostly 26, where the model's reached 22.5 of 24. So 32 cores gave
about 1.17 times what 24 did, for 1.3 times the load. Whether the rest was idle, or lost to the kernel or to shared hardware threads, was not measured, and is the first
thing to find out. After that: the apply thread, and teams of two.

## Fifth try: it carries the load, and can still be knocked over

With the waiting done at the gateways (8 ms there, 2 ms in pricing, none behind), longer queueing targets and cheaper settlement, a quiet machine holds 80,000/s at a p99
of 38 ms with 8 cores idle. At `9385449` one run of three passed. The other two, whose cores waited 216 and 97 s for the host's against 17, gave 55,000 and 65,000 good answers a second
at a p99 of 1.6 to 1.8 s.

That state outlasts its cause. Twenty busy loops for 1.5 s bring it on, 16 s before the warm-up ends. Inner nodes then wait three or four times as long as they run, routes take that for stalls, leaders
change, calls wait in sidings until they expire, and spare ledgers are called in and must compile. Refusals cost the gateways and the generator two more cores. One run each:

| Scheduling | Good answers 16 to 24 s later, % of 80,000, for each 2 s | p99 in ms |
|---|---|--:|
| Generator at niceness 0, gateways 10, the rest 15 | 57, 71, 95, 110 | 198-1,902 |
| The same again | 68, 77, 99, 88 | 512-1,820 |
| Generator confined to four CPUs | 82, 73, 65, 91 | 178-1,779 |
| Four loops in the generator, not eight | 81, 87, 89, 116 | 97-1,467 |
| Generator at 10 | 106, 113, 115, 112 | 71-533 |
| All nodes at 10 | 100, 116, 116, 116 | 45-163 |
| All nodes at 3, on a busier host | 89, 93, 96, 99 | 1,025-1,336 |
| All nodes at 3, `SCHED_BATCH` | 110, 109, 108, 107 | 38-47 |

**Wrong guess.** Five cores stay idle while threads queue. I blamed the generator's eight heavy loops for keeping the balancer off their CPUs. But every CPU is idle for a sixth of the
time, wherever the generator runs. That is still unexplained.

**Choice.** `SCHED_BATCH` on a machine with over 100 nodes, with the niceness as it was: equal niceness broke the bound on amplification on [`thousand`](thousand.md). That combination was first run in the final
measurement, without busy loops. All three runs were clean before the stall, and one fell into the same state under the retries after it. Against one pass of three before, on a noisier host, that
does not establish a gain.

**What to try next.** Admit retries only while queues are short, since they are the sixth that tips the machine over. Keep calls off cold spares when every peer is slow. Applying commands
is still the largest cost, at 6 to 7 cores.

## The same load on `compact`

80,000 checkouts/s from 2 million devices, 40,000 products, an 18 s warm-up, 8 s of patience, and a 4 s ledger stall:

| | Baseline commit | After "Do not hold requests back for a dial that hangs" |
|---|---|---|
| Verdicts | fail, fail, pass | pass, pass, pass |
| CPU-us a checkout | 195 (188-221) | 174 (173-187) |
| p50, p99 in ms | 16, 60 (40-451) | 19, 33 (33-38) |
| Recovery in s | 0.1 | 0.1-0.5 |
| Refusal p99 in ms | 7-29 | 40-50 |

Several changes lie between the two commits; the one aimed at CPU spaces store rounds up to 8 ms apart in place of 5. This is a fixed rate,
not the capacity search, so it does not settle the goal of 125 CPU-us at capacity, but it gives no reason to think that it is met.

## The warm-ups were put back

The default went from 15 to 30 s, and that of `peak` from 60 to 130 s, after runs that failed. That made the drills easier and the
system no better, so both are back at their first values. The fourth try has the short ones; the other figures were not measured again.
