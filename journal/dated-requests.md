# Requests say when they began

## Problem

A lull and a sale bring a gateway the same requests as a cut and its retries. Gateways guessed from rates, and took both for a cut. On bc56b39e, with no fault, a sale at four times the usual rate after 30 s at a fifth lost 20% of its first 40 s with our client, and 54% from plain callers.
A cut of half of the callers looked like nothing, and its end reached 2.98x.

## The rule

A request is dated by `Began-Ms` or a UUIDv7 key. `Dates` judges each first attempt, for each flow and population, and the old ceiling stays underneath for the others.

| A dated request is new if | That covers |
|---|---|
| It is within 150 ms of the gateway's clock, or of the usual age, which is the first quartile of the latest ones. We call it fresh. | Slow links, and a gateway's wrong clock |
| A fresh one vouches for it. Each vouches for as many others as usually come with one, and three at most. | A minority of wrong clocks, and uneven links |
| It is dated after the last time that requests fell short (`Shortfall`) | Slow callers who are new, and keys that were made a little early |

New requests that come faster than usual bring their own tokens. So the ceiling rises with them, and undated callers keep what they had. A caller who stamps its retries anew gains what it would by changing its key.
Ten net of the other dated requests start a ceiling, but only if their dates lie in a time that lacked requests, and only as many as it lacked can keep it on. So old keys, a clock's step or a lie start none in level or rising traffic.

## What each part gains

All in simulation, at two gateways. The sale is 500 a second, and the cuts last 4 s at 2,000 a second.

| Case | Undated | Dated |
|---|--:|--:|
| Sale after a lull: share finished with deadlines of 2 s | 72% | 100% |
| The same, plain callers | 31% | 100% |
| The same with a fifth of the clocks up to 10 s off, ages of 300 to 500 ms or of 20 to 900 ms, or gateways 3 s behind | | 100% |
| The same with keys made up to 20 s early | | 74 to 78% |
| Cuts of a tenth to a half of the callers: worst second | 1.25 to 3.87x | At most 1.19x |

Holding the bound has a price. When half of the plain callers are held for 4 s and have deadlines of 2 s, 64% of that time's checkouts finish, where all did at 3.87x.

## What failed

- **Sending every new request at once** broke the bound in 13 of 40 storms, to 1.38x. The last 150 ms that a link held look fresh, and came on top of the booked retries. They now go at once only if no dated request has been late, retried or kept waiting for 0.6 s, and otherwise wait for tokens in a longer line.
- **Making them always wait** kept the bound in storms. But in a healthy burst the line stood, and when the burst ended it made 1.78x of the traffic that was left.
  Waiting whenever undated callers did still broke the bound on 4 of 80 healthy days. It is now 2 of 100, at 1.203x and 1.38x, with nothing lost. The second has callers with wrong clocks, whose traffic moves by itself.
- **Taking the first quartile of all ages** let a quarter of the traffic, dated in the future, make everybody else look late.
- **A running vote on the usual age** needed no table. With spread ages it wandered, and settled where TCP's copies fall: 1.39x after a total cut.
- **Letting requests that need no voucher leave theirs** gave those to copies: 1.29x on slow links.
- **Measuring a shortfall against the usual rate of the first seconds** found one by chance in light traffic. A step of the gateways' clocks then started a ceiling, under which the step could not be learned. It is now measured against the steady rate, and a step is learned under a ceiling too.

## The rhythm of other flows

When long polls or an import stopped, all traffic had fallen by two thirds. Every flow then counted its chance shortfall as missing, and the gaps between 50 checkouts a second were judged by the rate of the polls.
Now, if any flow is still coming at its usual rate a second into a fall, the fall concerns only flows that fell and in which many callers write. Reads and the writes of a few are taken to have stopped by choice.
The price is that a cut of only such undated callers gets no ceiling.
The first version timed that second by single ticks. It passed in simulation, and on real processes 1,775 of a sale's 4,500 checkouts were still refused: the polls that were left came in bunches, and each began the second anew. With the smoothed rate, none was.

An ended import also kept its usual rate, which added to the room for greetings. That was the 1.4x after a crash of all gateways.

## The usual rate follows what is served

It used to freeze while over 2% were refused, so one slow shard froze it in the middle of a climb, and a later stall got too few slots.

| While some are refused, it rises | Share of a stall finished beside a slow shard | Worst second at the gateways, after a crowd of 10 to 30 s has left |
|---|--:|--:|
| Not at all | 62% | 1.17x |
| To what is served | Not run | 1.32x |
| The same, if under 16% are refused | 93% | 1.28x |
| **The same, if under 10% are** | 93% | 1.17x |

## The least that undated callers must lose

Let the usual rate be u. A lull of 30 s at a fifth leaves M = 24u missing, and each of those may look new k times. Then requests come at 4u.
If the organic rate may do anything, it may be u in any one second, and the ceiling must stay at 1.2u for the callers' whole patience. We assume that it does not fall after the silence.
After t seconds it is then at least 4u - kM/t, and a gateway may send 1.2 times that, or 1.2u if that is more. The spare repays 0.8u in each second after the first 30.

| k | Must be refused | Least loss of a sale that lasts 40 s | At u = 450 |
|--:|--:|--:|--:|
| 1 | 43u | 35u | 15,700 |
| 2 | 70u | 62u | 27,800 |

`MissingRequests.leastOrganic` is that floor. With k = 1 it broke the bound after real cuts of 10 and 25 s in simulation, to 1.75x, because a request's late copy and its retry both look new until one is refused. With 1.5 and 2 it held, and we use 2.
It applies only once TCP's bunches are over.
Behind nginx, one run on busy cores lost 33,404 of that sale, where bc56b39e lost 39,268. That is 1.2 times the least for k = 2, and 2.1 times that for k = 1. With UUIDv7 keys, none was refused.

A fall of callers without `Attempt` that lasts over 30 s is now the new usual, unless a gateway is away. It used to keep the ceiling for 90 s. The price is that undated retries after a cut of 30 to 60 s are held only by the concurrency limits. Dated ones still bring the old rate back.
The same rule for marked callers failed `AmplificationTest.holdsInAFaultOfAMinute` at 62x, so theirs is as it was.

## What was deleted

[The roll call](roll-call.md) told a dip from a cut only for direct HTTP/2 callers, who are nearly all our own clients and now date their calls.
Admission still grew, by about 500 lines and a dozen constants. The other guesses stay, since undated callers need them.
