# The first fault must not be the compiler's first sight of one

## The problem

To save time, the fault matrix chains many faults in one drill. That showed something that single drills had hidden by always suffering from it: whatever
fault came *first* in a chain took seconds to recover from, with slow refusals and bursts of up to 1.7x at the gateway, while later faults of the same kind were over in 0.1 s.

We took it for deoptimisation, and the flag below bore that out; we did not trace the compiler. HotSpot leaves out a branch that it has never seen taken. Until
the first fault nothing has been refused, retried or timed out, so the first refusal throws away the compiled request path in every process at once, on a machine that is 85% busy.
The load generator is a JVM too. Its one-second stumble was the 1.7x: the attempts that it owed left together.

## Options

A 4 s freeze of the ledger as the first fault, at 85% of capacity on `small`, on 8-core virtual machines (AMD EPYC), 21,000-37,000 checkouts/s. One run on each machine;
the first two rows are the same four machines.

| Option | Recovery (s) | Refusal p99 (ms) | Worst amplification |
|---|---|---|---|
| As it was | 2.2, 0.1, 3.5, 2.7 | 568, 10, 387, 927 | 1.63, 1.18, 1.39, 2.05 |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 0.1, 0.1, 0.1, 2.1 | 50, 3, 31, 292 | 1.18, 1.17, 1.18, 1.20 |
| The generator at a higher priority than the nodes | 2.5, 9.3 | 278, 364 | 1.17, 1.18 |
| Both | 0.1, 1.0, 0.1 | 30, 234, 21 | 1.18, 1.18, 1.18 |

The flags make the compiler keep every branch. CPU per checkout before the fault was 213, 210, 226 and 195 us without them and 229, 177, 208 and 194 us with them, so any cost is lost in the noise.

Priority alone removes the generator's burst and leaves the slow recovery, so the nodes' share of the problem is real. Both are kept.

Rehearsing a fault during the warm-up would have made the drills pass too. It was not tried: a production node gets no rehearsal.

## What is left

Code that has never run is still interpreted when the first fault comes, and two runs in seven with the flags still had slow refusals. A start-up cache trained on a stall might close that gap.

## Two mistakes in measuring capacity

Everything above is at a share of measured capacity, and the first pass of the matrix on these machines passed nearly everything at a tenth of the intended load. The search began at 4,000/s, the cold nodes missed
the 50 ms bound twice, and it never looked higher: it reported 2,080-3,493/s on machines that hold 25,000-43,000. It now climbs on the share of good answers alone, warms up, climbs again, and only then judges latency.

Then a drill warmed up for 15 s, where the search had warmed its cluster for a minute. Before its first fault one drill spent 262 us a checkout against the 164 us at which capacity was found, and was
already refusing. The warm-up is now 30 s.

## Passes of the matrix

Cases of 112 in which each promise held, on the same nine machines. Both are of release 0.1.0.

| | `7a67e55` | `888c953` |
|---|--:|--:|
| Checkouts a second | 21,000-34,000 | 25,000-37,000 |
| Acknowledged writes | 69 million | 82 million |
| All five promises | 77 | 69 |
| `durable_once`, `refusal_final`, `no_expired_work` | 112 | 112 |
| `amplification` | 106 | 104 |
| Goodput back within 15 s | 111 | 111 |
| Refusal p99 within 100 ms | 81 | 72 |
| Single faults that missed their recovery goal, of 92 | 11 | 13 |

The later build did worse. Capacity was measured anew and came out higher, so it also ran at more load; one pass of each cannot tell that from a regression.
Chaos seeds 3, 13 and 14 and the 4 s crash of the gateways broke `amplification` in both, so those are unlikely to be noise.

Two passes of release 0.2.0, with the 15 s warm-up, a stricter checker and other machines:

| | `ab8b625` | `67ae3f7` |
|---|--:|--:|
| Checkouts a second | 33,000-56,000 | 22,000-48,000 |
| `amplification` | 111 | 112 |
| Drills that failed `warm_checkouts`, of 9 | 1 | 6 |
| Drills that broke `no_expired_work`, of 9 | 2, traced to the checker's timing of links | 0 |
| Cases with the verdict `pass` | 66 | 37 |
| All five promises | not counted | 107 |

The first pass showed that the [store slows as it fills](key-search.md). Why the second was so much worse before its first fault is not known. Between them each tier's compiler got a quarter of the CPUs
of its own, among other changes, and the machines had become slower and less steady. It turned out to be two things: [shedding at 40 ms](deep-queue.md), and [compiling late](compiling.md).

Two passes of release 0.3.0, on 28 machines at once with four cases each. Between them C2 began to start sooner, a tier that comes back cold got a short limit, and inner nodes' niceness was made to count under `up`.

| | `bc1c6f2` | `dea0085` |
|---|--:|--:|
| Checkouts a second | 18,000-52,000 | 11,000-73,000 |
| Drills that failed `warm_checkouts`, of 28 | 10 | 1 |
| `amplification` | 110, both after pricing crashed | 112 |
| Goodput back within 15 s | 111 | 111 |
| Refusal p99 within 100 ms | 102 | 106 |
| Single faults that missed their recovery goal, of 92 | 6 | 8 |
| Cases with the verdict `pass` | 65 | 103 |
| All five promises | 100 | 106 |

Starved pricing broke the refusals' p99 in both passes, at both lengths, so that is no noise. Most of those refusals are `retry_budget` and `stalled`; we think that they were decided in time by a node that then got no CPU to send them.
Only the gateway could mend that, by sending such a call again, which we have not built. The rest moves with the machines.

Partial passes before these ran at up to 84,000 a second and found [the cap on settlement](settlement-relay.md) and [the sidings' overflow](late-refusals.md). One chain of 13 cases never recovered at all; it had the first
of those faults, and probably a machine that had slowed.

## The warm-ups were put back

The default went from 15 to 30 s, and that of `peak` from 60 to 130 s, after runs that failed. That made the drills easier and the
system no better, so both are back at their first values. The figures above were not measured again.

## Scenario runs on the way to 0.3.0 that failed

On `f01e9c2`, one seed each on one machine: `grey-node` ([four slow refusals](late-refusals.md#four-slow-refusals-of-fifty)); then `partition` (never recovered), `zone-loss` and `supervised` (76% and 47% applied before
the fault) and `hot-merchant` (99.2% good before it). A fixed loop on that machine took twice its usual time when we looked, and the next search found well under half of the earlier capacity.
On other builds `ledger-stall` twice finished only 98.5% and 96.5%, and `all-gateways-silent` once took 2.1 s to recover, each with a p99 over 115 ms before the fault.
