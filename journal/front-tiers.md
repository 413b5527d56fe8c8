# Less work in the gateway, pricing and the ledger

## The problem

On a full machine a checkout took 14 CPU-µs in the gateway, 4.8 in pricing and 4.8 in the ledger, against [floors](hyper-threads.md) of 4.7, 1.8 and 1.8. The aim was 17 for all three. **It was missed: they fell by about a sixth, which would make 20.**

## Method

Two or three clusters ran side by side on eight cores of a busy virtual machine (AMD EPYC, family 26), each with one node of every front tier, three replicas, and a drill's checkouts at 35,000 or 45,000 a second.
Turns were 2 ms apart in the gateway and 4 ms behind it, which fills them about as on `compact` at its capacity. Figures are CPU-µs a checkout of a tier's loop, in three windows of 5 s. No history was checked.

Equal builds differ by up to 3% within a run, and runs by a third. So compare only within a pair of rows. Shares are of async-profiler's samples, and the machine has no hardware counters.

## Results

| Build | Gateway | Pricing | Ledger |
|---|--:|--:|--:|
| 478dc85e | 10.2, 10.6, 10.3 | 4.19, 4.20, 4.23 | 4.27, 4.33, 4.33 |
| fa837867 | 9.3, 9.3, 9.3 | 4.14, 4.19, 4.21 | 4.15, 4.21, 4.13 |
| 10151ad6 | 9.0, 9.3, 9.2 | 3.70, 3.78, 3.78 | 4.10, 4.10, 4.10 |
| | | | |
| 478dc85e | 9.5, 9.9, 9.1 | 3.93, 4.02, 3.65 | 3.96, 4.04, 3.83 |
| With b5bab9a1 | 8.3, 8.8, 7.8 | 3.35, 3.47, 3.13 | 3.70, 3.82, 3.56 |
| | | | |
| 478dc85e | 8.5, 8.9, 9.2 | 3.46, 3.58, 3.63 | 3.51, 3.62, 3.65 |
| **With a2d58951** | **6.9, 7.2, 7.3** | **3.02, 3.11, 3.13** | **3.23, 3.34, 3.36** |

That is 20%, 13% and 8% less. The last two pairs have the other changes of their day too. A checkout allocates 4.3, 1.8 and 2.2 KB, where it took 5.3, 2.2 and 2.3.

Few edits are large enough to be timed alone, so these are shares of a tier's profile, each of its own build's total:

| Edit | Tier | Before | After |
|---|---|--:|--:|
| The body of a checkout or a quote stays where it lies until it is written for pricing (`OrderBody`), and strings are scanned by words | Gateway | 9.4% | 6.1% |
| A connection's streams lie in a ring, and not in a scrambled map | Gateway | 2.1% | under 0.7% |
| A second level of bits over the refused keys | Gateway | 2.0% | under 0.4% |
| Whether a call funds an order is noted while its body is in the cache | Gateway | 1.7% | 0.5% |
| A slot's shard comes from a table of two cache lines | All | 0.9 to 2.1% | under 0.5% |
| The prices of 32 lines are read together (`LookupBatch`) | Pricing | 8.0% | 5.3% |
| A deadline's check reads the wall clock, and the others only if that has ticked | Ledger | 3.4% | 1.8% |
| The look for a suspension likewise | Pricing | 3.1% | Not profiled |
| The stages' queues stay young, to spare G1's barrier | Gateway | 1.7% | 2.8% |

The last seems to have lost, partly by growing its arrays through reflection, which it no longer does. We did not profile that again.

**What it costs.** The time against which a deadline is checked may be some eight calls old, and under a millisecond. `OrderBody` writes protobuf by itself, and fingerprints are of those bytes, so `OrderBodyTest` holds it against the generated classes.

## What failed, and wrong guesses

**Fetching what a call has kept.** By the time of its reply, a call's twenty objects have left the cache. The reply waits for memory at five of them in turn, which is 14% of a ledger. We expected most of that back from following several calls at once.

| Design | Gateway | Pricing | Ledger |
|---|--:|--:|--:|
| [Each object names its parts](../experiments/staged-tiers/reply-chains-fetched.patch), and 24 calls are followed level by level. The walk's share of the profile | 4% | Not read | 20% |
| [Tight loops over a few chosen objects](../experiments/staged-tiers/reply-parts-fetched.patch), against the same build without | 0% | -3% | -5% |

Both patches are for fa837867. The first has so many instructions between two misses that few overlap. The second gains 0.3 µs in all, and has every layer hang its objects on `Feedback`. Neither was kept.

- **Allocation is not the cost.** In `bench/gateway/run` a young generation of 2 MiB, which fits the cache, took 5.7 µs against 5.5. Prefetching further, or not at all, moved it by 5%.
- **Small tables do not stay in the cache.** A look-up in 8 KiB took 70 ns on average. Each turn seems to begin with nothing cached, so the lines that a turn touches count, and not only a table's size.
- Writing the generated messages by hand, and still building them, gained about 1%. Only leaving them out paid.
- Replacing the token's `Mac` now and then, so that it has no work array to wipe, showed nothing. Most of the wiping is of its buffer.

| Flags | Gateway | Pricing | Ledger |
|---|--:|--:|--:|
| The usual inlining | -7% | 0% | -1% |
| The usual trap limits, with no profile of branches | -7% | -5% | -7% |
| The usual inlining and trap limits (turns as shipped) | -14% | -7% | -10% |
| The cache's profiles not replayed | -1% | -4% | -6% |
| The serial collector, with 384 MiB young | -4% | | |

They stay as they are, for the reasons in [the earlier entry](hyper-threads.md#the-compiler-and-the-collector).

## What stands in the way

| Share of the process | Gateway | Pricing | Ledger |
|---|--:|--:|--:|
| Sockets, wake-ups and the rest of a turn | 22% | About 25% | About 25% |
| A reply's way back, mostly waiting for memory | 8% | 20% | 29% |
| SHA-256 through the JDK, of which a third to a half is the hash | 8% | | 9% |
| Headers, and the answer | 10%, 10% | | |
| Admission, the gate and the call | 10% | 14% | 13% |

No other step has over 6%. Pricing and the ledger gain nothing from inlining, so it is memory and turns that they wait for, and not calls.
What could still give a tenth is a call's state in one reused record, in place of an object for each layer. That would end the layers' independence, on which the drills' other policies and the simulations rest.
