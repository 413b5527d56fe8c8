# Limit concurrency by reported queueing delay

## Problem

Published limiters infer a queue from latency above a baseline. Their bug trackers show what follows: the baseline
creeps up under load, or is re-measured by refusing traffic, or a dependency that merely got slower is shed for ever.
We own both ends of every call, so each hop can say how long the call waited, and no baseline is needed.

## Options

All run behind the same `Gate` (so all get stall detection) on the same simulated traffic: four callers, one backend
with 10 ms of service time, Poisson arrivals, virtual time. Worst of three seeds; `LimitComparison` in the tests of
`overload` prints the table. The last three rows are concurrency-limits 0.5.4, fed every sample.

| Limit | 3x load, minute 10: goodput | p99 ms | 80 ms hiccup at 60%: refused | 30x slower for good: good after 2 s | after 15 s |
|---|---|---|---|---|---|
| Reported delay (`QueueDelayLimit`) | 100% | 59 | 0% | 100% | 100% |
| Inferred delay (`InferredDelayLimit`) | 100% | 63 | 0% | 2% | 100% |
| AIMD, 50 ms timeout | 98% | 94 | 6.4% | 1% | 1% |
| Gradient2 | 28% | 2,496 | 4.6% | 5% | 100% |
| Vegas | 100% | 116 | 4.7% | 25% | 34% |

AIMD's timeout was set by hand to suit this backend, which is why it cannot follow one that changes. The adapter for
the three borrowed algorithms estimates in-flight work by Little's law, and they got no timeouts as drops; Gradient2
ignores drops anyway.

## Choice

Tallowpay's nodes use reported delay. Inferred delay stays in the library, for dependencies that report nothing. Its
price is about 4 s of shedding before it believes that a dependency is slower and not overloaded.

Priority falls out of it. A flow with a lower delay target backs off first wherever it shares a bottleneck, so there is
no scheduler: with checkouts at 75% of capacity and reads at 225%, over 99% of checkouts are served.

## Wrong guesses

- **"Halve the work in flight; if latency stays, it is not our queue."** True for one caller. With four, one caller's
  halving changes little, it raises its baseline, takes the others' share, and they follow: p99 was 0.9 to 1.4 s.
  The baseline now rises only after two windows with the limit at its floor.
- **Little's law alone is not fair.** `limit = throughput x (service + target)` keeps whatever split it finds, so the
  callers' shares drift at random. In one seed of three the inferred limit still ended at a p99 of 1.7 s. Adding 1 on
  each increase pulls shares together (within 20% of equal after ten minutes), and the p99 fell to 65 ms.
- **The cut ate the reserve.** A hot tenant may use only two thirds of a limit. A cut to "what is in flight" removed
  the empty third, and 2.4% of the light tenants' calls were refused. Changing the fraction did nothing; the cut now
  keeps the reserve.
- Inferred delay shares less equally: see [inferred-shares.md](inferred-shares.md).
