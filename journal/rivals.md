# Making the rivals as good as we could

A comparison is worth something only if the other side was allowed to win. The current figures are in
[results-0.3.0.md](results-0.3.0.md#comparing-policies); this is how the rivals got their settings, and which of our own mistakes
flattered us on the way. All runs are `compare-4s` on `tiny`, one run each unless said.

## Defaults

Five cores of a busy shared machine, 16,000 checkouts/s.

| Policy | Good answers/s before the stall | Finished | Why |
|---|---:|---:|---|
| `resilience4j-defaults` | 819 | 0% | The bulkhead allows 25 calls where about 200 are in flight, and the breaker then stays open for 60 s. |
| `netflix-defaults` (Vegas) | 1,314 | 0.3% | It refused nine in ten with nothing wrong. We suppose that it reads the wait for a batch as queueing. |

Nobody would run either like that, so they are not what we compare against.

## Tuning

| Policy | Settings | Machine | Recovery | Finished | Worst load |
|---|---|---|---:|---:|---:|
| Gradient2 | floor 200, first retry after 2 s | shared | not seen | 71.4% | 2.19x |
| AIMD | floor 200, 100 ms, 2 s | shared | 3.5 s | 85.1% | 2.64x |
| AIMD | floor 200, 100 ms, 6 s | VM | 0.1 s | 99.89% | 2.08x |
| **AIMD** | **floor 500, 250 ms, 6 s** | VM | 0.1 s | 99.84% | 2.06x |
| Resilience4j | bulkhead 1,000, timeout 500 ms, 2 s | shared | 1.8 s | 98.98% | 2.41x |
| Resilience4j | bulkhead 1,000, timeout 500 ms, 6 s | VM | 0.6 s | 99.52% | 1.53x |
| **Resilience4j** | **bulkhead 3,000, timeout 1 s, 6 s** | VM | 0.1 s | 99.90% | 1.44x |
| AIMD, spread retries | floor 200, 100 ms | VM | 0.9 s | 100% | 1.17x |
| **AIMD, spread retries** | **floor 500, 250 ms** | VM | 0.7 s | 100% | 1.18x |

"VM" is an 8-core virtual machine at 17,000 checkouts/s; rows from different machines are not strictly comparable. The
two AIMD settings could not be told apart by outcome, and we kept the one with the lower warm p99 (21 ms against 36).
Gradient2 was not run again with the longer wait. A first retry after 6 s is tuned with hindsight: it is just longer
than the stall.

## The rival that we had to invent

Every stock retry schedule passes 1.2x, so "the best alternative under 1.2x" would have been an empty set and our win a
formality. Our model of retry schemes had concluded that devices which cannot coordinate must either multiply the load or
give up. It had not tried the obvious thing: retry at a uniformly random moment of the whole patience. A 4 s stall spread
over 30 s adds 13%. That is `netflix-spread`, and on both comparison scenarios it finishes as many checkouts as we do.
What appointments add is that the bound does not depend on the stall being short, and that a short stall costs a short wait.

At a measured 85% it does better than tie. We hoped that it would tip over there, since it adds 15% without looking. It lost at most 2 checkouts in twelve runs, and passed the bound in one of them and in one more
trial. We lost none on two machines and over half on a third, where we were shedding before the stall. Measured capacity is the rate with p99 at 50 ms, and a cluster that tolerates a longer queue carries a good
deal more. Two ideas were not tried: a longer queue target for booked retries, and keeping the book for callers who met a stall rather than those shed for load.

## Mistakes that flattered us

- **The checker marked naive's right answers wrong.** When an inner tier resends an attempt, the answer is a replay of
  that same attempt, which the checker held to be impossible. Naive seemed to finish 77.7% at 2,000/s; the "wrong" answers
  that the report showed were of this kind.
- **Naive ran out of memory because of us.** To carry no deadline, the first version sent a deadline two minutes off and
  kept a timer of its own. The transport remembers a call until its deadline, so every abandoned try stayed in the
  gateway, which died with a full heap. A real client forgets a call that has timed out. Now the caller sends its
  timeout and the callee ignores it, and naive nodes get 2 GiB. It still collapses, with every node alive.
- **Retries left over from a cold start.** With a 15 s warm-up, `netflix-spread` was at 1.14x before the fault began,
  and reached 1.42x. With 30 s it starts from 1.00x.

## A mistake that hurt us

The first `compare-10s` runs gave `coordinated` a recovery of 3.8, 3.2 and 2.9 s, and one broke the promise with a
refusal p99 of 187 ms. Goodput was back after 0.1 s and then dipped for a second at 18.0 s, in every run. We suspected a
store flush. `-Xlog:deoptimization` showed all seven processes discarding compiled code in the same 100 ms: the checker
had closed its first doubted key, the first request other than a checkout that any of them had seen.

Two things changed before the next runs: the JVMs no longer compile on the assumption that an untaken branch stays
untaken, and the harness closes a few applied keys during the warm-up. Recovery was then 0.1 s on all three seeds. We did
not measure the two apart. The rivals' hot paths are the same code, so every row in the docs' main tables was measured again.

The same change moved naive's tipping point. Before it, naive needed 44 s to recover at 5,000 checkouts/s and did not
recover at 7,500; after it, 3.9 s and 40 s. At 10,000 it stayed down on every run, before and after.

## Two more rivals, and evener terms

Once the product could hold a request at the gateway, the obvious questions were whether simply waiting would do as well, and whether a
budget in the proxy would. All runs here are `mixed-crowd` on `small`, one each, on 12 cores of a busy shared machine and without start-up
caches unless said. They chose settings; they are not results.

**`waiting`** puts a queue before the AIMD limit on every route, and holds a call there while no peer is usable.

| Queue | Checkouts/s | Lost | p99 wait | Worst load | What happened |
|---|---:|---:|---:|---:|---|
| Earliest deadline first, dropped with 50 ms left, the product's heap; with its cache | 28,000 | 948,541 | 29.8 s | 2.77x | It collapsed in the warm-up and never came back. The gateways were saturated, and the tiers behind them idle. |
| The same order, dropped with 500 ms left (or a quarter of the time), 2 GiB heap | 16,700 | 12 | 11.1 s | 2.22x | It worked off the warm-up's backlog, and then the stall's. |
| Newest first, otherwise the same | 16,700 | 2,011 | 19.2 s | 1.99x | The oldest ran out of time. Recovery was not seen. |
| **Earliest deadline first, 500 ms, 2 GiB** | 8,400 | 0 | 9.7 s | 3.94x | Patient callers waited 4.3 s at p99, the length of the stall. |

The first row differs from the second in load, margin and heap at once, so we do not know which mattered most. The two middle rows were both
overloaded before the stall, and the machine's other work differed between them. We had expected newest-first to win, as it does
against lasting overload; but a stall's backlog is finite, and it is the oldest who have least time.

**`retry-budget`** retries refused calls at the gateway, and charges those and the devices' marked retries to one budget. Finagle's window of
10 s would save up two seconds' worth of retries, so the window is 1 s and the share 18%. It then ties with `netflix-spread`: a budget cannot see
a stock client's unmarked retries, and cannot slow what devices send to the gateway.

| At 8,400 checkouts/s | `Retry-After` | Lost | of them stock clients | At the gateway | Behind it |
|---|---|---:|---:|---:|---:|
| `netflix-spread` | always 1 s | 1,928 | 1,911 | 1.40x | 2.14x |
| `retry-budget` | always 1 s | 1,710 | 1,612 | 1.39x | 2.24x |
| **`netflix-spread`** | **1 to 4 s, at random** | 107 | 90 | 1.39x | 1.71x |
| **`retry-budget`** | **1 to 4 s, at random** | 113 | 76 | 1.39x | 1.62x |

The constant hint was one more mistake that flattered us: it cost the rivals 15 to 18 times as many checkouts. With patience spread from 5 s,
no rival stays under 1.2x, and all three lose few checkouts when there is capacity to spare.

Three other terms were uneven, and are now the same for every policy; we did not measure each apart.

- Rivals kept sending to a peer that had stopped answering pings. With that gone, `naive` at the demo's 8,400 checkouts/s reached 10.4x and lost
  31% of the stalled checkouts, but was back in 0.1 s. Where it collapses has to be measured again.
- They started from the product's cache, which holds none of their classes. Each now has its own, from the same training.
- Their devices stated a whole deadline even when less patience was left.
