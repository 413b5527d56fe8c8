# Shifts: who in a lane does the work

## Problem

At the peak each of 120 pricing nodes gets 667 calls a second, so it wakes for two or three at a time. A checkout cost pricing and ledger
together 20 CPU-us on `compact` and about 160 here. `perf` put 65% of the machine in compiled Java and 17% in the kernel, and the Java
profile was flat, with no method above 5%. The guess had been system calls. A flat profile that is eight times too tall looks like cache
misses: between two turns of a node, seven other JVMs have used its core. The machine has no hardware counters, so that is an inference.

## Options

A model with 32 gateways, 96 pricing nodes, 48 ledgers and 24 stores, at 60,000 checkouts/s on 24 of 32 cores (AMD EPYC, the other eight busy), with
the peak's catalog and warm-up. One run each; the rows also differ in pauses between turns and in compiler flags. Cores are from `schedstat`.

| A lane of 12 pricing nodes | Pricing and ledger cores | Good of 60,000/s | p99 in ms, for each 2 s |
|---|--:|--:|--:|
| All 12 at every moment, C1 | 10.7 | 37,000-41,000 | 287-465 |
| 12 in shifts, C1 | 6.2 | all, with a backlog of retries | 44-168 |
| 12 in shifts, C1, a later build | 5.9 | 55,000-67,000, the same | 182-301 |
| 12 in shifts, C2, that build | 6.3, of which 1.3 compiling | 57,000-65,000, the same | 160-256 |
| **4 in shifts and 8 spare, C2** | 3.5 | all | 31-34 |

In shifts, all gateways send a lane's calls to one node for 55 ms or more, by the wall clock, and then to the next. The ledgers need no rule of their
own, as each pricing node has its ledger. Fixed packing, two nodes a lane and no shifts, was tried on a model a third of that size: 1.3 cores
with C2, against 1.7 for shifts of ten with C1 and 3.1 for neither.

Then at full size, on an idle 32-core machine, one run of `peak` for each cell, stopped after the stall. Good answers in the 10 s before it, in thousands
a second, which include retries from the warm-up:

| Compiler; pauses from gateway to store, in ms | 12 in shifts, C1 behind the gateway | 4 in shifts, C2 |
|---|--:|--:|
| No trained profiles; 4, 3, 3, 1 | 46-57 | 56-68 |
| C2 after 2^11 calls; 4, 3, 3, 1 | 46-66 | 59-76 |
| C2 after 2^13 calls; 6, 3, 3, 2 | 57-69 | 87-90, p99 45-59 ms |

These runs predate the fix to `PeerClock` in [full-size.md](full-size.md), and twelve were not tried again after it.

## Decision

Shifts everywhere, in teams of twelve across machines, and of **four on one machine**. (A subset that is one machine of several [now has four too](thousand-on-many.md#a-cheaper-layout).) There a further node brings no CPU, and compiling for it takes
about 3 CPU-seconds. So on one machine the peak is not spread evenly: 40 of the 120 pricing nodes and 20 of the 60 ledgers carry it, and the
rest are linked spares. Each 10,000 calls a second in a lane open another post, with a team of its own, until all are at work. Lanes of up to three
nodes, as in `small` and `compact`, work as they did. The even layout is the commit "Work long lanes in shifts, lend catalogs, and let idle links rest".

Even so the peak fails on one machine ([full-size.md](full-size.md)).

The price: a node that freezes on duty catches a shift's calls, not a twelfth of them, before it is noticed; and a spare is cold when it is called in.

## What had to change with it

- **Lanes leaked.** A peer's score was its whole latency, and an untried neighbour's was zero. On a 25 ms path that sends about 15% of
  the calls to neighbours (by arithmetic), each a write and a wake-up of its own. The score is now the excess over what the route usually takes.
- **A stall made the spares look best.** The working nodes had failed for 4 s and the spares had not been asked, so the returning
  traffic went to interpreted code, and the model took 2.2 s to recover. Scores are now dropped when several peers were tried and none answered.
- **Scores faded between shifts,** so a slow node would have had most of its calls back each round. In shifts they fade four times more slowly.

## Not built

Shuffling by shard after pricing, not before it, would halve the messages of the shuffle. But one shard's trouble would then reach every pricing
node, and sending and receiving are under a fifth of a gateway's time.
