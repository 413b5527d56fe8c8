# Rounds of replication are spaced by load

## The problem

Group commit batches only what arrives during a sync. On a fast disk that is very little, and a round costs the same whatever it carries. Per-thread counters
of a warm group at 8,000 commands/s and 400 rounds/s, with a state machine that does nothing, on a busy shared VM:

| Thread | CPU, ms a second | Context switches a second |
|---|--:|--:|
| Leader's loop | 148 | 1,750 |
| Each follower's loop | 80 | 1,000 |
| Each of three log threads | 95 | 1,900 |
| Leader's apply thread | 16 | 360 |

That is 1.5 ms a round, or 0.6 of a core for each shard before any real work.

## Options

**Fewer rounds.** `experiments/raft-vs-jraft` at 10,000 commands/s, with `Intake.MAX_SPACING_NANOS` changed; three runs each:

| Cap on the spacing | CPU-us a command | p50, ms | p99, ms |
|---|--:|--:|--:|
| None: a round every turn | 95-107 | 2.8-3.1 | 6-21 |
| 2 ms | 61-70 | 3.8-4.0 | 7-23 |
| 5 ms | 81-87 | 5.3-5.6 | 10-28 |
| 10 ms | 43-51 | 8.0-8.4 | 14-23 |

The 5 ms row is out of line. Our explanation is the compiler, whose CPU is included: at 200 rounds a second, code that runs once a round reaches C2's threshold of
5,000 calls after 25 s, just as the measurement begins. In the profile above the compiler took 150-240 ms a second at the matching point, and 10-20 later. A run with the
compiler left out was not made, so the table shows the direction and no more.

**Cheaper syncs.** Thirty processes each writing 12 KB and calling `fdatasync`, on ext4 without a journal; two runs:

| File | CPU-us a sync | p50, ms |
|---|--:|--:|
| Appended | 274-309 | 2.8-3.0 |
| After `fallocate` | 228-244 | 1.9-2.5 |
| Overwriting zeros | 176-203 | 1.3-1.7 |
| The same with `O_DIRECT` | 176-186 | 1.2-1.4 |

Overwriting saves a third of a sync, which is a fifth of a round. It needs every segment written twice, or recycled, and recovery could then no longer take the end of the
file for the end of the log. Not built; it is the next thing to try.

## Decision

Space the rounds by 1 ms for each request in the last one, up to a cap of 5 ms, and never hold back a full entry. The first version had a fixed 2 ms, which made a lone caller
wait for company that was not coming, and saved too little under load. The checkout's budget is a p99 of 50 ms, so a few milliseconds are cheap. Reads share the same rounds.

The wait is not reported to the limiters as queueing, and neither is the sync: neither grows with overload. Time behind a full entry and time in the apply queue are.

The cap was later raised to 8 ms, for the runs in [full-size.md](full-size.md). Its effect was not measured apart from other changes.
