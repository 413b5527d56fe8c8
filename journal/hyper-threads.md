# Why a gateway costs three times its benchmark

## The problem

At 290,000 checkouts a second on 32 cores, the gateway, pricing and the ledger took 17, 5 and 5 CPU-µs, against an aim of 16 for all three. `bench/gateway/run` gives the gateway 4 to 5.
We suspected cold caches, the compiler's flags and the collector.

## Method

Checkouts on virtual machines with 32 AMD EPYC cores (family 25), which have no hardware counters. **The nodes of one cluster ran with different flags or switches, side by side.** Like nodes differ by 1 to 3%, and machines by 7%.
Figures are CPU-µs a checkout of a tier's loop, over 6 to 8 s. Each is one run, and no history was checked.

## Where the gap is

| The gateway | CPU-µs |
|---|--:|
| `bench/gateway/run`, alone on the machine | 4.3 |
| The same, beside 20 processes that only compute SHA-1 | 7.6 |
| With what the benchmark leaves out: admission, the link, the reply's way back, the drill's recorder and headers (the remainder) | 13.7 |
| With its wake-ups, at 47,000 checkouts a second for each gateway | 14.5 |
| With the collector and the compiler | 15.0 |

**A busy machine's cores are 1.75 times as slow.** We take them for hyper-threads, though the guest is told otherwise, and a lower clock may have a part. The 17 was measured with tracing and `perf` on.

**A wake-up costs 85 µs,** a third of it in the kernel. That is 5% of a gateway at full load, and a third at 80,000 a second on `compact`.

So floors that were timed on an idle machine must be multiplied too:

| CPU-µs | Gateway | Pricing | Ledger |
|---|--:|--:|--:|
| [The floor](tiers-cost.md#floors) on a whole core, estimated | 2.7 | 1.0 | 1.0 |
| The same on a busy machine | 4.7 | 1.8 | 1.8 |
| Before, at 280,000 a second; whole processes | 15.0 | 4.8 | 4.9 |
| After, at 300,000 | 13.1 | 4.6 | 4.8 |
| After, at 320,000, on a machine whose stores were 8% slower | 14.2 | 4.9 | 4.9 |

**The aim of 16 was missed:** the three take 22.5 to 24, which is under three times their floor.

## What each change gained

| Change | Gateway | Pricing | Ledger | Kept |
|---|--:|--:|--:|---|
| **The gateway takes its requests stage by stage,** 32 at a time, at 30,000 and 50,000 a second | -4%, -9% | | | Yes, 64 at a time |
| 8, 128 and 1,000 at a time, at 30,000 a second | -3%, -7%, -5% | | | |
| Four stages in place of six | -4% | | | |
| Stages in the inner tiers too, at the same two loads ([a patch](../experiments/staged-tiers/inner-stages.patch) of the links' side, for c4c5b143) | 0% more | -3%, -6% | -3%, -10% | No: the simulations would no longer run what nodes do, for 1% of all CPU |
| The next 16 calls in flight are read together, ahead of their replies ([the patch](../experiments/staged-tiers/calls-fetched-together.patch), for bd448af2) | -2% | -1%, -1% | -1%, -1% | No |
| A core of its own for a node | -4% | -6% | +2% | No |

The stages had [been turned down](tiers-cost.md) because a refusal must be known while its read is decoded. So the first stage begins after that refusal.
That was not enough: a pause's backlog is rationed by the time that each request takes, and three tests failed on main. Such input now goes one request at a time.

The smaller edits were not timed apart, and together they are within the difference between machines. These are shares of a tier's profile. The HMAC's first and the last row are from a Xeon:

| Edit | Before | After |
|---|--:|--:|
| A bit for each bucket of the refused keys, so that most requests never read the table | 3.2% | 0.8% |
| Three readings of the gateway's clock fewer | 4.0% | 1.5% |
| HMAC from two saved digests: 359 ns for 559 in a loop. **Taken out again:** its two copies of a digest took the gateway past `GatewayBytesTest`'s limit, and it was cryptography of our own for 0.2 µs | 4.3% | 2.2% |
| A basket's names are all hashed before any price is read | 11% | 6% |
| Names compared as two words; a trace's digits by words; only the headers that are set; a receipt copied where it lies | 5% | Not profiled |

Copying an unused SHA-256 for each hash, in place of reusing one, gained 14 ns and made the ledger allocate a seventh more than its test allows. It was taken back.

## The compiler and the collector

| Flags | Gateway | Pricing | Ledger | C2's CPU-s in a gateway |
|---|--:|--:|--:|--:|
| As they are | | | | 5 to 6 |
| The usual inlining | -7%, -7% | -3% | +4% | 10 |
| The usual loop optimisations | -1% | +1% | -7% | 6 |
| `-OmitStackTraceInFastThrow` | -2% | +2% | +5% | 5 |
| The usual trap limits | -8% | -4% | -4% | Not read |
| The usual trap limits, with no profile of branches, so that none is left out | -7%, -9% | -3% | +5% | 6 |
| All of the JVM's defaults | -18% | -13% | -17% | 11 or more |
| Allocation prefetched 512 bytes ahead | +1%, -1% | 0% | 0% | |
| The serial collector, with 384 and 24 MiB young | -5%, -1% | | | |

None was kept. Each that gains has a price [at the first fault](first-fault.md), [in a restart](compiling.md) or [in a stall](waiting-and-the-collector.md), and all together save a fifteenth of a checkout's CPU.

## The shape of `compact`

| Gateways, pricing, ledgers, stores | CPU-µs at 80,000; p99 | At 310,000 to 320,000 | Past the limit |
|---|--:|--:|--:|
| 6, 3, 3, 9 | 97; 15 to 17 | 59; 74 to 83 | 311,000 good of 370,000 |
| 9, 3, 3, 9 | 110; 15 to 16 | 62; 80 to 253 | 359,000 of 370,000 |
| With the store's records: 6, 3, 3, 9 | 93; 14 to 15 | 52; 37 to 59 | 341,000 of 360,000 |
| 8, 4, 4, 9 | Not run | 55; 34 to 44 | 299,000 of 360,000 |
| 8, 3, 3, 6 | 86; 15 to 16 | Not run | 324,000 of 340,000; 322,000 of 400,000 |

None wins throughout, so `compact` stays. The aim of 75 µs at 80,000 a second is missed by wake-ups.

## Overload

**Goodput still falls past the limit, and whether a rate near it is held depends on how it was reached.** One cluster served 291,000 of 340,000 just after its warm-up, and all of 380,000 twenty seconds later.
A gateway that has fallen behind costs 20 to 22 µs for each checkout served. Its collector takes 1.2 to 2.9 in place of 0.3, since more calls are in flight. Compiling the code for refusals takes 1.3 to 2.3, and the refusals the rest.

The shipped drills on `compact`, before these changes, cut short and so not judged:

| Drill | Offered | Good | p99 by 2 s |
|---|--:|--:|--:|
| `overload`, at 280,000 for 100% | 840,000 | 177,000 to 295,000 | 180 to 1,172 ms |
| `flash-crowd`, at 200,000 | 500,000 | 341,000 to 396,000 | 262 to 314 ms |

The first would miss both its 90% and its 100 ms. The rule that a full machine starts no I/O threads was in force, and was not compared with its absence.
Below 70% busy they still start, and a gateway then costs 17.5 to 20 µs in place of 13.5 to 16.

## An ordinary mix's tail

`small` on eight cores, at 15,000 requests a second of all kinds, had a p99 over its limit of 20 ms. The slowest hundredth spent 20 ms in their leader's collections.
We gave the stores a larger young generation, and it got worse, so what survived was growing with it. A histogram of the heap showed the cache of fetches, which kept five objects for each order on a page, and its parsed entries once history was sealed.
They now lie in two arrays (`PackedMessages`).

| p99 in ms, two clusters at a time | Parsed | Packed |
|---|--:|--:|
| As shipped | 24.3, 27.4 | 21.1 |
| Tenured after one collection | 20.4 | 21.4 |
| A heap of 1 GiB (packed: and tenured after one) | 45.1 | 19.0 |
| 32 MiB young, tenured after one | Not run | 19.7 |
| **As shipped, alone on the machine** | 22, on an earlier commit | **17.0** |
| Alone, with rounds at most 4 ms apart | Not run | 16.5, at 3% more CPU |

The flags stay. The worst seconds left come 16 and 20 s in. We take them for the first seal, and the compiling of the code that reads it.
