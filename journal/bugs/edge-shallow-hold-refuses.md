# A hold in moderate traffic refused over a tenth of new requests

**Found by** a model-run outside test, on release 0.4.0.

**How it showed.** Two gateways each got 50 checkouts a second, at random. After a 4 s freeze of one, goodput stayed at 87% for 20 s.

**Cause.** During a hold, `Allowance` was a bucket as deep as the square root of a second's requests, and half was kept back from unmarked callers. Random arrivals overflowed it, though the bound's window lasts 10 s at that rate and has room for them.
Each gateway's share also followed the five or so requests of the last 100 ms.

**Fix.** The bucket is as deep as the square root of a window's requests. So it is never deeper than at 1,000 requests a second, and adds up to no more. What is kept back stays a second's worth. A share follows at least 64 requests.

**Test.** `LightHoldTest`. The table has the part of new requests that was served in the 20 s after the freeze, as the mean of 20 simulated runs. The changes add up from left to right.

| Gateways, and requests a second in all | Before | Depth | Share | Kept part |
|---|---|---|---|---|
| 2, 100 | 0.849 | 0.957 | 0.971 | 0.988 |
| 4, 200 | 0.834 | 0.924 | 0.947 | 0.976 |
| 8, 400 | 0.836 | 0.892 | 0.925 | 0.955 |
| 8, 1,000 | 0.911 | 0.912 | 0.922 | 0.922 |

**Cost.** None was seen. In 80 random faults at 45 to 200 requests a second for each gateway, the worst window was 1.184 before and 1.182 after.

**Still open: large fleets.** Forty gateways with 50 requests a second each have a window of one second, and 50 requests of it each. After a silence of all they serve 87% of unmarked requests; it was 84%.
Their buckets already add up to 15% of a window, so they cannot be deeper. They would have to lend to each other, which was not tried. `LightHoldTest.inALargeFleetItStillDoes` is expected to fail.

**Since [the admission controller](../admission-core.md).** The large fleet serves 99.6%, since requests wait for the ceiling.
