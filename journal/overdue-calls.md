# Which calls are overdue

## The problem

On 8-core machines `ledger-stall` finished 70 to 97% of its checkouts, where two simpler rivals finished them all. One run was nowhere near full: the median latency was 25 ms and no limit bound.
Yet for 20 s it refused a fifth of the booked retries, and the tiers behind the gateways saw only 1.13x.

[The pacer](one-queue-one-pacer.md) took every call in flight beyond the usual number out of the spare, for a second. A hiccup of 50 ms in each second, anywhere, cost 4 of the 17 points. But a call can only make a bunch
at a tier that it has yet to reach. Most of a checkout's time is spent after its last send: in replication, on the disk and on the way back.

## Options

| Option | |
|---|---|
| Count half of the overdue calls | Not built. It is wrong exactly when the ledger is what hiccups. |
| Let inner tiers pace themselves, and take nothing off | Not built. It is 0.3.0's design, in which six places held the bound. |
| **Each reply says how long ago its call was last sent on** | Four bytes a reply. The pacer counts the calls in flight every 5 ms, and each answer strikes its call from the counts at which it had already landed, or was under 5 ms old. The old estimate stays as a cap. |

Knowing only afterwards is enough, since a bunch is paid for in the second that follows it. A call that is never answered is never struck off.

With 10 ms of grace, `PacerTest` found a window of 1.205x: the counts are 5 ms apart, and the last 25 ms are left out. So the grace is 5 ms.

## A paused tier is not a cold one

The same series showed the gateways' limits falling to 100 ms of calls for three seconds after every *freeze*. That rule is for a tier that restarts cold. It was triggered by `unavailable`, which a route also said when its peers were merely silent.
Silent peers now give `stalled`.

## What each gains

The first pair of runs had this change, [the trial of the deep queue](short-queue-trap.md) and [the quicker ping](resting-sender.md) together, on the same machines at the same rates:

| Drill | Before | After |
|---|--:|--:|
| `ledger-stall` at 41,000/s: finished | 93.6% | over 99% |
| `ledger-stall` at 76,000/s | 42.5% | 98.4% |
| `shared-budget`: carts finished | 86.5% | over 99% |

We then took each change out of a later build, and ran the variants in turn on six 8-core machines, at 41,000 to 72,000 a second:

| Build | Finished, on each machine (%) |
|---|---|
| All changes | 100, 100, 79.1, 98.0, 99.9, 100 |
| Without the struck-off calls | 100, 100, 60.0, 98.9, 100, 98.7 |
| Without telling paused from cold | 100, 96.9, 63.1, 99.5, 92.9, 100 |
| Without the trial | 97.9, 100, not run, 93.1, 93.4, 100 |

Each helps on the whole, and none is clear of the noise: the machines' hosts were contended, and one variant's p99 before the fault ranged from 17 to 252 ms. The simulation is clearer about the first:
with an 80 ms hiccup of the last tier in each second, the pacer still releases over 16.7%.
