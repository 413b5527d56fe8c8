# One account of what will come back, and devices that ask for room

## The problem

The gateway tier passed 1.2x in eight cases of the fault matrix (up to 1.28x), in `lockstep` (1.23x) and when load fell after overload (1.55x). We suspected one cause: the
book ignored devices that had met silence and would return at random.

A drill takes minutes and shows one case. So we first wrote `Simulation`: the real `Intention` against real edges in virtual time, with models of the network and of the inner
tiers, judged by the promise's windows. A storm is one fault behind the gateways and one at them, within 10 s, on 1 to 8 gateways (9 in place of 8 for the old code) at 2,000 to 6,000 calls/s. It takes half a CPU-second.

The code as it was broke the bound at the gateways in **54 of 200 storms**, and behind them in **55**. The matrix had never shown the second, because at its rates chance is small
and its crowd is all ours. There were five causes, not one:

| Cause | Worst window | Cure |
|---|--:|---|
| Silent callers return on top of a full book | 1.30 | They ask for room (below) |
| A restarted gateway books again the seconds that its last life had booked | 1.52 | Subtract the retries that nobody remembers, as they arrive |
| The book follows a rate that will not last: overload, or a dead neighbour's callers | 1.51, 1.24 | Book for the usual rate |
| Our callers fill slots that a foreign crowd earned | 1.195 | A book for each kind |
| Behind the gateway: three holds, each of which left a full retry budget on top of itself | 1.49 | One hold on everything |

## Silent callers: four designs

Only the first cause is hard. If the silence comes first, the book can make way. If the stall comes first, its slots are given for the next 30 s, no gateway can recall them, and
a device that calls once in 25 s knows nothing of them.

Two gateways, 4,000 calls/s, one seed. Shares are of the calls that began during the fault and finished.

| Design | Storms broken, at and behind the gateways | Connections refused for 4 s | for 10 s | Frozen 10 s, patience 90 s | A 4 s stall, then 30 s of silence |
|---|--:|--:|--:|--:|--:|
| Return over 75 to 100 s (before) | 54, 55 of 200 | 38% | 35% | 71% | 1.43x |
| A fixed reserve: book 0.155, return over 285 s | 0, 0 of 400 | 10% | 9% | 60% | 1.24x |
| **Ask for room** | 0, 0 of 600 | 77% | 33% | 99.8% | 1.18x |

**The fixed reserve** was built first, in the commit "Keep one account of what will come back, and one hold after a silence". It needs no protocol, and on real processes it held
the bound in all 13 matrix cases that we ran, the eight among them. But it loses nine callers in ten to any outage of all gateways, and a test of finished shares had to be
loosened for it. Its thinner book also left `ledger-stall` no slack: 99.0%, 91.8% and 99.97% finished on three seeds.

**A last call** was reasoned about and not built. A device would return at the very end of its patience with a chance of one in six, where no earlier book can reach. That
finishes about a quarter, and only if all callers have the same patience.

**Push from the gateway**, to cancel tickets after a silence, needs a connection that stays open and a client that can see it. Phones and `java.net.http` offer neither.

**Asking** is the only design that closes the loop, so it holds for any length and order of faults. Our worry was that it only moves refusals to where the checker does not count them.
It does move work there: after 10 s of total silence the questions peak at 0.8 for each organic request. We accepted that because a device that has met silence must open a
connection anyway, because the answer needs no token, parsing or call, and because the survey already sends up to three such greetings. They have a metric, and the docs give the figure.
The Java client does pay a second handshake, since `java.net.http` cannot send a setting.

The gateway answers yes or no from a token bucket, and does not broadcast a probability. A probability needs an estimate of how many will ask, and overshoots by a round trip's worth of them.

## The book is a calendar

Slots used to be laid end to end at the rate of the moment. After a freeze the rate meter read an eighth of the truth, so a few hundred callers filled 30 s. Now each 100 ms has a
count, and a later caller tops up what an earlier, lower rate left. The price is that a calendar keeps the highest of a noisy series of rates: fed by the old meter it reached 1.32x at
one call a second. That is one more reason for a median that stands still in trouble.

## Many small books

With 160 gateways and 40 shards under light load, a book saw 0.2 calls a second and attempts reached 2.1x. Each book assumed a floor, so that a lone caller gets a slot, and the floors added up.
Sparse shards now share one book. 32 gateways, 20 shards, a 4 s stall; the worse of two seeds:

| Calls/s | A book for each shard | One book when sparse |
|--:|--:|--:|
| 200 | 1.67x, 100% finished | 1.19x, 97.6% |
| 400 | 1.23x, 90% | 1.18x, 99.5% |
| 2,000 | 1.18x, 96% | 1.17x, 100% |

## One hold

Two `SurgeHold`s and `Arrears` were three forms of one idea: after a silence, no more can be late than have been missing. Each held first attempts at the old rate and let the retry budget
come on top, which fails whenever a second's organic traffic is 2% under its mean. The one hold caps first attempts and retries together, four standard deviations under the bound. At 4,000
calls/s that is 1.12x and at 300 it is 1.05x, which left a small fleet's retries no room: 61% of a 3 s freeze finished. The margin is needed only while new-looking requests may not be new, so
with marked callers alone it is lifted 3 s after a long silence. That gives 89%.

## Wrong guesses

- **"The hold can end when the shortfall is made up."** It ended in the middle of the burst that made it up, and early whenever the usual rate was 1% off. It now lasts a second at least, and
  after that only clear growth ends it.
- **"Only the bound needs a test."** After a silence of over 20 s each gateway had forgotten its neighbours, took its own rate for the row's, and refused half of all first attempts for 20 s.
  Every window was well under 1.2x. The simulation now also checks that callers are served afterwards.
- **"Checkouts are lost for want of slots."** On real processes a tenth of booked retries were being displaced by `BurstGuard`, which charged a retry for every late call. A queue that stood
  at 40 ms for a second cost a second of retries, though only 40 ms of calls can cross into the next second. It now charges for the longest wait.

Later work is in [slack under the bound](slack.md), [holds and honest traffic](honest-holds.md) and [false marks](false-marks.md).

## A hold lasts at least as long as the silence

At first the hold ended as soon as the shortfall was made up. At four times the usual rate that took a third of the silence, and the test that demands a hold as long as the
silence was changed to twice the rate to fit. That was the wrong way round. The test is back, and a hold is now not reviewed before that time, up to 10 s. The drills' figures were measured before this.
