# Who gets the CPU when a machine is full

## The problem

A gateway's loop that needed half a core spent as long again waiting for one whenever anything compiled, and its refusals took 150 to 200 ms. Compactions did the same with no fault at all: six replicas merge at the same moment, and took up to 3.2 of 8 cores.
Neither kind of work is urgent.

## Options for the compiler and the compactions

The whole store killed, with the method of [compiling.md](compiling.md). Each cell is one start.

| Option | Result |
|---|---|
| Niceness 19 for C2, against the nodes' 10 | No gain. C2 still took 3 to 4 cores, and the two gateway loops together still waited 0.9 to 1.1 s a second. |
| `SCHED_IDLE` | Worse: five starts of six were still under 90% after 11 s, where two without it were back in 7 and 10. The loops waited as long as before. |
| **Only some of the CPUs** | At 39,000/s: recovery in 4.1 s on one CPU, and 1.5 to 1.7 s in three starts that had other settings here too, against 5.0 s without. The gateway loops waited 0.5 to 0.7 s a second, against 0.95. |

I had been sure of `SCHED_IDLE`. My explanation, not traced in the kernel, is that it keeps every core busy: a waking loop then queues on its last core, and no core goes idle and pulls it over. Priority decides who runs on a core, and the loops' trouble
was finding one. The evidence for affinity is the loops' wait more than the recovery times. It leaves the other cores as they were, needs no privilege, and needs no agreement: every node works its share out from the CPUs that it may use.

How many, once C2 had less to do? Recovery in seconds, on two machines:

| CPUs of 8 | 39,000/s | 46,000/s, a faster machine |
|---|---|---|
| All | 10.5 | 1.8 |
| **Two** | 1.9, 5.7 | 4.3, 4.0 |
| Two, and `SCHED_IDLE` | 5.2, 3.3 | 1.5, 1.9 |
| One | 9.7 | 1.9 |
| One, and `SCHED_IDLE` | 6.8 | 1.5 |

That is mostly noise: what decides a single start is how much log there is to apply and whether a merge falls into it. A quarter was chosen because an eighth is less than compactions need in the long run (3 to 5 us a checkout on each replica, of about 100 in all), and because
all 15 nodes of a new cluster must compile within the warm-up. `SCHED_IDLE` was left out because a starved compaction has no bound. The call into the C library costs 20 to 75 ms on the main thread, after the node has begun to serve.

At first all tiers shared one quarter. That was a mistake: a new cluster needs 35 CPU-seconds of C2, so it was still compiling when a drill's 15 s of warm-up ended. With a quarter for each tier, goodput in the next 5 s, at about the machines' whole capacity, was
better in three pairs of four: 42,000 and 40,100 against 35,900 and 44,000 of 44,000 offered on one machine, and twice all 48,500 against 45,400 and 43,300 on another.

## Gateways before inner tiers

When CPU is short, an inner tier that runs late is sent less. A gateway that runs late refuses late, and nobody can do it for it. So inner nodes run 5 steps nicer on a machine that has a gateway. Alone, 7 steps cut the gateway loops' wait from about 0.8 to
0.6-0.8 s a second. With everything here and a gateway whose refusals had become cheaper, refusal p99 after the store's crash went from 130-200 ms to 10-60 ms; I did not separate the shares.

Linux's autogroups share CPU by session before niceness counts, and `up` gives each node a session. At first we left that, since an ordinary user may set a group's niceness only ten times a second. Drills share one
session, so they never showed the cost. The outside audit did: when all 15 nodes started at once, a cold gateway's loop ran for 30 to 40% of the time and waited for the rest.

Now each nice node sets its own session's niceness in the background, and gives up after 5 s. Refusal p99 in ms in `harness/audit/run --rounds kill-all blackout`, on four 8-core virtual machines, of which the last was much the slowest:

| Inner nodes' sessions | First machine | Second | Third | Fourth |
|---|---|---|---|---|
| As the gateways' (on the second and third, with a rehearsal of up to 8 s, which did not help) | 145, 165, 162, 180 | 46, 87, 52, 201 | 158, 245, 200, 187 | 830, 1,284, 528, 1,702 |
| Niceness 12, set by a wrapper | 58, 83 | 52, 55 | 98, 55 | 91, 47 |
| Niceness 5, set by a wrapper | 33, 105 | 51, 138 | 28, 57 | 308, 185 |
| **Niceness 5, set by the node** | 50, 62, 122, 84 | 7, 45, 31, 45 | 38, 20, 31, 123 | 98, 171, 117, 149 |

Niceness 12 held every time, with two to five times the refusals and a slower recovery. It would also leave the store 7% of the weight of any other program on the machine, for good. We kept the 5 that drills have always had, so the promise still breaks here: in 5 rounds of 16, where it was 13.

## Replicas out of step

A shard's replicas apply the same log, and even shards get equal shares, so all six stores filled their buffers, flushed and merged in the same instant. Now each flush comes at a random 75 to 100% of the buffer, and each replica draws the number of sorted
runs at which it merges. Three pairs of 30 s at 44,000/s, in turn on one machine:

| | p99 (ms) | CPU-us a checkout |
|---|---|---|
| In step | 108, 101, 132 | 132, 138, 134 |
| **Out of step** | 96, 93, 47 | 135, 133, 129 |

That is a small gain for a seventh more flushes. It made no visible difference to recovery.

## A follower catches up in the background

With all of the above, the loss of both leaders for 10 s still took 25 s to recover from, counted from their return. Nothing was wrong but that two cold followers were applying ten seconds of log as fast as they could. After a restart of the
whole store, four followers do the same beside the two leaders for which everyone waits. A write needs only a follower's log, not its state.

I had dismissed this in the form "followers apply later", which needs a pace to be chosen and would be a loss on a machine with CPU to spare. Affinity needs no pace, and unlike niceness it can be undone without privilege. So the apply thread starts on the
background quarter, and leaves it when the replica has caught up, is elected, or has run for a minute. That bound is for a host of nothing but busy stores, where a quarter might never be enough.

Recovery in seconds, in turn on the same machines:

| Fault | On every CPU | In the background |
|---|---|---|
| Both leaders killed for 10 s, 44,000/s | 15.3, 12.0 | 0.1, 0.1 |
| The same, 54,000/s on a faster machine | 3.4 | 0.1 |
| The whole store killed, 48,500/s | 7.6, 6.0 | 2.0, 3.6, 4.3 |
| The same, 54,000/s, already refusing before the fault | 5.7 | 5.1 |

The first and third rows were run with C2's usual pruning of branches, except for the 3.6. The price is that followers stay behind for 15 s or more on a full machine, and one that is elected meanwhile must first apply the rest.
