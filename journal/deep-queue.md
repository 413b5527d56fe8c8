# Queue first, shed later

## The problem

Six of nine matrix drills were already refusing before their first fault, and in `compare` a rival with a 250 ms queue lost 2 checkouts where we lost 72,617.
We had blamed cold code, slow machines and the search for capacity. To see it at will, we ran `compare-4s` at a fixed 47,600 a second on three 8-core virtual
machines. Their measured capacity was 35,000 to 37,000, and they saturate at 55,000 to 65,000.

Goodput swung between 26,000 and 54,000. The median latency stayed near 60 ms whether the limits were high or low. So the delay was not our queue: it was
the wait for a CPU, at eight hops. The limit took it for a queue and cut, smaller batches made each checkout dearer, and the wait stayed.

## Options

Two runs of each on each machine, in turn.

| Payments' target | Good answers a second before the stall | `warm_checkouts` | Stalled checkouts finished | Refusal p99 (ms) |
|---|---|--:|---|---|
| 40 ms | 35,100 to 47,400; median 43,100 | 1 of 6 | 23 to 80%; median 33% | 53 to 93 |
| **200 ms** | all that were offered, in every run | 6 of 6 | 52 to 95%; median 66% | 87 to 173 |

Two more were only reasoned about.

- A short target once the long one has been passed. A short target lowers throughput, so refusals would go on and keep it short: a collapse of our own making.
  `Swamping` holds demand against the *best* recent throughput, which has no such loop.
- Leaving out the wait for a CPU. A node cannot tell it from a wait behind its own work, and on a machine of its own it is that.

## What it cost

- A lasting overload of under 1.7 times is served at over 200 ms, not 60.
- The machine now runs full, so the gateways waited longer for a CPU, and refusals got slower: the last column. See [cpu-priority.md](cpu-priority.md).
- Swamping's step became tenfold, so its rule "after a collapse, use the usual targets for 20 s" would have turned one long hiccup into 20 s of slow
  answers. With a delay of 150 ms that is not ours, it also carried only 77% in `SwampingTest`, where 85% is required. It now doubles its share of the targets on
  each collapse, and halves it after 20 s without one.

## Wrong guess

That p99 within 50 ms at capacity needs a target under 50 ms. Below capacity there is no standing queue, so the target does not matter there. It only decides
what happens in a bad second, and then it chose between a slow answer and a retry that came 10 to 30 s later.

## Short queues for the guilty only

The outside audit then sent honest checkouts at 20% of capacity beside a crowd at three times capacity. They were 97.6 to 98.6% good beside a crowd of carts and reads,
and 97.7 to 99.9% beside one shopper. We had counted on the last third of a limit and on the order of the targets. But a swamped gateway's limits hold about 30 ms of work, so that third was a
few calls, and any hiccup overflowed it.

| Option | |
|---|---|
| Keep three quarters of the limit for light callers | Not built. A large honest merchant would be refused in hiccups that the queue is there to absorb. |
| Do not count refusals of heavy callers as demand | Not built. One shopper could then keep everyone waiting 200 ms. |
| **Hold light callers against their own work in flight; judge swamping for each class, and pass it downwards only** | Kept. [The audit](results-0.3.0.md#the-crowds) has the figures. |

## The gateway's lateness was not the scheduler

With the machine full, gateways fell 50 to 200 ms behind. Their loops waited for a CPU a third of the time, so we tried inner tiers at niceness 19 (waits of 27 to 33 ms in each 100, against 33 to 42), a scheduling
slice of 0.3 ms (42), both (29 to 31), and both with a core kept free (31). Refusal p99 was 89 to 196 ms in all of them, with no order. The collector's log had the answer: three young collections a second, of 30 ms on average and often 60 to 120.
Each copied the calls in flight, so a deeper queue made longer pauses, and each call still held its parsed request. It now holds only its `Head`.

## The short queue still caught bystanders

The audit's honest checkouts were then 98.8% good beside one shopper at 21,700 a second: most of the refusals came in its first two seconds, and a few in every later one. A simulation with a hiccup in each second
showed both. Swamping cuts the limit tenfold at a stroke, while the others still have a long queue's worth in flight. And a window that holds a hiccup measures almost no throughput, so the limit fell to a few calls.

| The others' good share, with 120 ms hiccups | First 3 s | Later | The hog's goodput |
|---|--:|--:|--:|
| Before | 88.7% | 98.0% | |
| Light callers may fill five limits beside a hog | 99.5% | 99.5% | 5,332 |
| And no cut in the window after a deep one | 100% | 99.5% | 5,332 |
| And instead, a cut counts on the last half second's throughput | 100% | 100% | 5,454; but one caller of a shared bottleneck was squeezed out |
| **And instead, on half of that** | 99.5% | 100% | 5,453 |

On four cores, where capacity at a p99 of 50 ms is half of what the machine can carry, `overload` also left the swamped state in one good half second and never entered it again: p99 497 ms. Only a
moment that carries nearly all that is asked now ends it.

The short queue has a price that we had not measured: on one machine it carried 30,000 a second where the deep one carried 41,000 to 47,000. So a gateway whose best was learned while swamped could stay
swamped under a load that the deep queue would have served. It now leaves that state at 1.5 times its best, not 1.3.
