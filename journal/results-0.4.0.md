# The runs of 0.4.0

[The results page](../docs/results.md) has the figures. This entry says how to read the bad ones, and what we know of their causes.
The matrix ran on 4e801fd1 and the comparisons on d75fd5b. Two later fixes, to pipelined requests and to damaged journal frames, were in neither.

## The matrix got worse

0.3.0 passed 106 of 112 cases. 0.4.0 passes 25.

| Outcome | Cases |
|---|--:|
| Passed | 25 |
| Kept the five promises, but the drill failed `warm_checkouts` | 59 |
| Broke a timing promise: `recovery` 19 (all by the p99 of refusals), `no_expired_work` 8, `amplification` 4 | 24 |
| Void, because the generator lagged. That drill also broke `no_expired_work`. | 4 |

No write was lost, doubled or falsely refused in 235 million requests. The slowest return of goodput took 12.1 s.
Four cases share a drill, and `warm_checkouts` and `no_expired_work` are judged over the whole drill, so one breach marks all four.

Three things differ from 0.3.0's run, and we did not separate them:

- The load. 85% of capacity was 25,000 to 135,000 requests a second on six cores. Requests are cheaper, and [the search](capacity-search.md) no longer
  stops at a hiccup, so less CPU is left idle for the compilers and for the return of a backlog.
- The machines. Thirty alike, all busy at once, gave capacities five times apart. On the worst, the search found 6,309 a second and
  the drill's floor raised that to 29,633.
- The product. Requests wait, and a gateway can refuse unread.

So this is not evidence that 0.4.0 is worse at the same rate. Nor is it evidence that it is not. The run that would tell is both releases at one fixed rate, and it has not been made.

## The cold start

Each drill starts 15 new JVMs, and warms them for 15 s. Capacity is measured on JVMs that have run for minutes. In 21 of 28 drills,
`warm_checkouts` failed, which asks that 99% of the checkouts in the next 5 s are applied. The worst three applied 30%, 36% and 53%.

Our first guess was that the machine was simply full. The reports show more than that:

| Offered/s | Good/s in those seconds | Median latency | The gateways' limits then | Ten to fifteen seconds later |
|--:|--:|--:|--:|--:|
| 25,062 | 2,500 to 9,300 | 40 to 50 ms | 160 to 350 | 15,000 or more |
| 36,865 | 10,000 to 18,000 | 34 to 52 ms | 280 to 740 | 29,844 |
| 73,229 | 24,000 to 90,000 | 31 to 46 ms | 760 to 3,800 | 28,000 or more |

The limit falls by a factor of 50 and latency stays where it was, so the delay was not of the admitted requests' making. We take it to be
the compilers, which we did not confirm with a profile. The limit keeps shrinking although shrinking does not help.
A fourth drill failed with limits over 17,000, so this is not the only cause.

The design to try next is a limit that stops falling when a fall has not shortened the delay. A longer warm-up would make the drills pass,
and would hide what a restarted cluster really does, so the warm-up is unchanged.

## Late starts

Three drills started work late: 8 of 57 million starts in one, and 2 of 95 million in another, by 277 and 596 ms. All three delayed or held the callers' link.
The two attempts that we read were second attempts, sent with about 20 ms of patience left, and never answered. The gateway cannot see time on that link,
and the checker allows for it, but these went past the allowance. We do not know whether they waited in the generator or in the gateway.

## The mixed crowd

Beside callers who ignore hints, we are the only policy that holds 1.2x, and we pay for it: 79% of the stalled checkouts finish,
where three rivals finish over 99% at 1.7x to 3.9x. The drill's tiers had room for that extra load. A bound that is never
passed is worth its cost only where they have not.
