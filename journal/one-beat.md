# One beat for a crowded machine

**Goal.** `tallowpay`'s 250 nodes at 80,000 checkouts a second for 100 CPU-µs each, with no worse latency than 21 ms at the median and 32 at p99.
**It is missed.** It took 162 and 176. It now takes about 114, at 18 and 33 ms. That figure is put together from one run, whose history was not checked, and another run took 156.

## The problem

Twice the load took 15% more CPU. Each tier waited for a timer of its own, and each of 40 gateways wrote to each of ten lanes 125 times a second: 50,000 messages each way, with 1.6 calls in each.
By the slopes below, a gateway's turn costs 0.3 ms and a shard's round 1.7 ms, whatever they carry. The limit on latency allows about 95 of each a second, which is 34 CPU-µs a checkout before any work for it.

## The choice

- **Gateways turn together,** once in a beat, by the machine's clock. Their calls pass pricing and the ledgers as one wave.
- **A shard's leader reads nothing until the wave has arrived,** and makes one round of it. The answers are back before the next beat.
- **A gateway keeps to one of five lanes,** and the ledgers sort by shard. That is 40 and 50 messages a wave, where the gateways' sorting took 400 and 10.
- **One follower is fed only with the heartbeats,** while no round is late.
- **The second compiler starts after 2^11 calls,** not 2^13. Code that runs once a turn reached that after 68 s.

## The options

A [prototype](../experiments/timetables) changed its timetable while it ran, on a quiet 32-core EPYC virtual machine. Each row is 4 s of one run. Figures are CPU-µs a checkout of the loops and the stores' log and apply threads, without compilers and background work.
Unless a row says otherwise, six pricing nodes were on duty, in teams of two.

| Design | Gateway | Pricing | Ledger | Store | Sum | p50; p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| As it was, twice | 42, 43 | 24, 24 | 16, 16 | 55, 52 | 136, 135 | 21; 32 |
| The ledgers sort, no beat | 36 | 16 | 19 | 56 | 126 | 21; 33 |
| The gateways sort, beat of 11 ms | 40 | 22 | 13 | 42 | 117 | 19; 35 |
| Both, 8 ms | 38 | 16 | 15 | 49 | 117 | 15; 26 |
| **Both, 10 ms** | 33 | 15 | 14 | 43 | 105 | 17; 31 |
| Both, 12.5 ms | 32 | 14 | 12 | 39 | 97 | 21; 37 |
| That with **one follower spared** | 31 | 15 | 13 | 35 | 93 | 21; 38 |
| That beat, with a second round and a second turn for stragglers | 33 | 15 | 13 | 43 | 104 | 20; 32 to 35 |
| That beat, with fixed times for pricing and the ledgers too | 32 | 17 | 13 | 41 | 102 | 28; 51 |
| 16 ms, with two turns of the gateways | 34 | 14 | 12 | 34 | 94 | 21; 34 |

About one call in twenty misses its round or its gateway's turn, so the p99 is nearly three beats. That, and not the median, sets the beat at 10.5 ms.

## What shipped

Two runs on another such machine, over the 10 s before the stall, with all threads. They include other changes of the same release.

| | Gateway | Pricing | Ledger | Store | All | Of that, compilers | p50; p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Ten lanes. The host withheld 81 s | 42 | 22 | 23 | 68 | 156 | 36 | 18; 34 |
| **Five lanes;** 5 s withheld | 32 | 16 | 16 | 49 | 114 | 16 | 18; 33 |
| The same run's nodes that compiled after 2^13 calls | 36 | | | 76 | | | |
| Those that did after 2^9 | 33 | | | 51 | | | |

In the second run a third of the gateways and shards had each threshold, and each third is scaled to the whole tier. So its store's figure is of three shards, which happened to seal nothing in that window.
Only the first run was checked. It kept the five promises, and was back 0.1 s after the stall. We do not know why its compilers were so busy. The second worked off the stall's queue at the same pace, for as long as it ran.

## Wrong guesses

- **That every tier should have its time.** Each such time needs slack for stragglers, and a call that misses one loses a whole beat. Within a wave a node's further turns are cheap, since its caches are warm.
- **That fewer pricing nodes on duty would go on gaining.** Three cost what six did.
- **That the posts could follow the load.** A step from six to ten moved the work to nodes that had compiled nothing, and the median rose to 4 s. So the five lanes are staffed at any load, and gain posts without moving the old ones.

## What it costs

- A shard's trouble now reaches every working pricing node and ledger, as it does across machines. Gates and queues are still for each shard.
- A pricing node or ledger that freezes on duty catches a fifth of the calls, and not a tenth. One gateway that has far more than its share of the callers calls in cold nodes sooner.
- If the follower that is fed is slow, a round waits a beat for the other.
- On several machines there is no beat, and `tallowpay`'s gateways pause 10.5 ms where they paused 8. That was not measured.

## What stands in the way

| CPU-µs | |
|--:|---|
| 16 | A minute after the start, 100 processes are still compiling the same code. Each store does so again at its first seal, merge and scan. |
| About 30 | Turns and rounds. Fewer would cost latency. |
| About 65 | The checkouts themselves, which cost half as much again here as in `compact`'s full nodes. |
| 0 to 25 | Seals, flushes and scans, by when they fall. |
