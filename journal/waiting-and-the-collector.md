# Waiting requests and the collector

## The problem

The queue passed every simulation and failed its first real drill: at 31,000 a second it never drained, and 5.5% of checkouts were lost. Goodput fell to nothing
about once a second. A waiting request is some 16 objects and 800 bytes that live for seconds, so each young collection copied all that had come since the last.
The pauses were 130 to 320 ms. Requests that waited through one earned nothing, and the rest of the spare went on the bunch.

## Options

`waiting-shoppers` at 25,000 a second, each on an 8-core virtual machine of its own, one run each. The machines differed by up to a factor of two, so only the pauses compare well.

| Gateway's collector | Longest pauses | p99 wait | Verdict |
|---|--:|--:|---|
| Serial, 170 MiB young | 199 to 317 ms | 25.2 s | fail |
| Serial, 24 MiB young, tenuring 1 | 62 to 152 ms | 4.3 s | fail: recovery 4.2 s |
| **G1, 10 ms goal** | 27 to 33 ms | 3.9 s | pass |
| G1, pre-touched, tenuring 1 | 39 to 105 ms | 4.7 s | pass |
| ZGC, 512 MiB | none | 9.0 s | fail |
| ZGC, 1 GiB | none | 3.9 s | pass; failed the 10 s stall |
| Generational Shenandoah | 3 ms | 23.8 s | fail, on a machine that was already over capacity |

The concurrent collectors need CPU just when there is none, and ZGC twice the heap. G1's young generation is capped, since it would otherwise grow in calm times, and
the first collection of a stall would be a long one. With the whole heap committed and tenuring at 1, memory grew by 12.6% in a minute of overload, so the heap now starts small.

The 10 ms goal was wrong for crowded machines. There every pause exceeds it, so G1 shrank the young generation to 8 MiB. At 85% of capacity on 26 machines, a gateway then paused
70 to 340 times in a run, for 0.3 to 3.6 s in all, where the serial collector took 0.1 to 0.3 s. With 128 MiB and 30 ms it was 0.2 to 1.3 s, and the longest pause was much the same. It now has 32 to 64 MiB and 20 ms.

Small heaps keep the serial collector: they are chosen for fleets on one machine, where each gateway holds few requests.

Not built: keeping waiters off the heap. The HTTP stream and its callbacks would stay on it, and they are half of the objects.

## A small young generation feeds on itself

Later, most slow refusals in the matrix were of every cause at once, which means that the gateway was not running. A log of its safepoints showed 7 young collections a second at 85% of capacity, 8 to 15% of its time.
Each copies the requests in flight, whatever the generation's size. More latency means more in flight, longer pauses and more latency; and G1 answers long pauses by shrinking the generation, which only makes them more frequent.

A 4 s stall at 85% of capacity, with deadlines of 2 s. The variants ran in turn on six 8-core machines; each figure is a median, and pauses are the sum over both gateways.

| Young generation, pause goal, threads | Runs | Pauses, s | Good before the stall | Refusal p99, ms | Finished | `waiting-shoppers` passed |
|---|--:|--:|--:|--:|--:|--:|
| 32 to 64 MiB, 20 ms, 2 (before) | 6 | 7.9 | 85% | 172 | 41% | 1 of 4 |
| The same, 1 thread | 6 | 14.8 | 85% | 173 | 40% | not run |
| 112 to 128 MiB, 1 thread | 9 | 3.0 | 99% | 108 | 62% | 0 of 3 |
| 112 to 128 MiB, 2 threads | 9 | 2.7 | 100% | 117 | 54% | 0 of 4 |
| 224 to 256 MiB, 1 thread | 3 | 1.4 | 98% | 113 | 58% | 0 of 4 |
| **32 to 128 MiB, 35 ms, 2 threads** | 4 | 3.9 | 91% | 113 | 72% | 2 of 4 |

A large fixed generation is best until requests wait, and then its pauses take 100 to 250 ms. A looser goal lets G1 grow it while only calls in flight survive, and shrink it when waiters do. The runs are few and the hosts were noisy;
the first row is clearly the worst, and the rest is a judgement. A gateway allocates about 5 KB a request, and less of that would help in every row.

The other tiers paused for 100 to 290 ms in their first collections, and the stores now and then later. We take that for the first touch of a virtual machine's memory. Touching the heap at the start would move it into every restart, so we left it.
