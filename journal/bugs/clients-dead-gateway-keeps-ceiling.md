# A dead gateway keeps the ceiling on for 73 s

**Found by** a model-run outside test of the clients.

**How it showed.** Three gateways served 100 checkouts a second, busy feeds and 3,000 idle long polls. One was killed and left dead. The ceiling on reads was still on 70 s later, where the manual says 13 s. Reads took about a second, and feeds with pages of 7 fell 36 s behind.

**Cause.** An unheard gateway counts as a silence at every tick until it is forgotten, after a minute. The 13 s began only then. And the ceiling did not end early, since a long poll that is cut off or held is never made up for.

**Tried, and undone.** Commit 402dcd0a lifted the marked callers' ceiling 13 s after the last sign of trouble other than a gateway's mere absence. In the same run the ceiling was then off at 14 s, and feeds fell at most 20 s behind.
In simulation, 38 cases of a wake, a restart or a later cut had the same worst second as before. They showed [another bug](cut-beside-lost-gateway-passes-bound.md).

It rested on a wrong guess: that what was sent to a lost gateway can come only with that gateway. A model-run check moved its callers to the other gateways after 15 to 59 s, with their last 10 s of requests, as a slow balancer may.
In simulation the worst second behind the gateways was then 4.3x, against at most 1.16x without the change. On real gateways it was 2.03x against 1.02x, in one run each. That is worse than the delay.

**Not built.** Forgetting the gateway after 13 s would also forget the usual rate, and what is missing when it returns.

**Still open.**

- The ceiling lasts up to 73 s for callers with `Attempt`, and 90 s for others.
- Behind nginx, with 200 idle polls, the ledger was frozen for 4 s, and a gateway was killed meanwhile and restarted. Half a minute later, events were 15 s late without that commit and 21 s with it, in one run each. With pages of 7, feeds had fallen over a minute behind. The cause is not known, and no test shows it.

**Tests.** `LostGatewayTest.growthIsStillHeldAMinuteLater` is expected to fail. `theBoundHoldsWhenItsCallersMoveLate` failed with the commit that was undone.
