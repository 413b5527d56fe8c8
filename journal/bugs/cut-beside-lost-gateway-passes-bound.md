# A delay of the callers' link beside a lost gateway passes the bound

**Found by** a simulation written for [another fix](clients-dead-gateway-keeps-ceiling.md). The numbers are the same with and without that fix. It has not been tried on real processes.

**How it showed.** Three gateways get 1,200 marked requests a second. One dies, and its callers move. Later the link holds each request of 4 s for 4 s.

| The delay begins, after the loss | 8 to 22 s | 30 s | 40 s | 56 to 90 s |
|---|---|---|---|---|
| Worst second | 1.20 to 1.27x | 1.32x | 1.33x | 1.05x |

That second is the one in which the last held request arrives.

**Likely cause, not traced.** While a gateway is unheard, every tick is silent, and `MissingRequests` takes a surplus off both `missing` and `unseen`. So the ceiling ends as the last request arrives, with thousands still waiting. In a whole fleet it stays on for longer.

**Still open.** No fix was tried. Keeping the surplus off `unseen` would let chance alone run it up for a minute, and so lengthen ceilings.

**Test.** `LostGatewayTest.aCutWhoseRequestsComeWithinThatMinuteStillPassesTheBound` is expected to fail.
