# A TCP balancer answered the roll call for callers who were cut off

**Found by** a model-run outside check of [the roll call](../roll-call.md), which caused it. No release had it.

**How it showed.** 600 devices sent one checkout a second each to two gateways, lost their link for 4 s, and resent unmarked what timed out. This is the worst window at pricing, in one run of each:

| Fault | 1120b0c4 | 50be50c3 | Fixed |
|---|---|---|---|
| Three in four cut off from HAProxy in `mode tcp`, HTTP/1.1 | 1.03x | 3.01x | 1.01x |
| The same, HTTP/2 | 1.03x | 4.19x | 1.03x |
| All cut off from it, HTTP/2 | 0.99x | 2.81x | 1.01x |
| No balancer, HTTP/1.1; three in four lose only packets of over 200 bytes | 0.98x | 3.40x | 1.02x |

**Cause.** `Probe` took TCP's acknowledgement for an answer. That comes from the nearest kernel, and needs no request to get through. So the cut passed for a dip.

**Fix.** Only the reply to an HTTP/2 PING counts. HTTP/1.1 has nothing like it, so that half of the roll call is undone.
That was not enough. With `http-reuse always`, HTTP/2 backends and no `X-Forwarded-For`, HAProxy replied itself, and pricing got 5.74x against 1.00x on 1120b0c4. So a request whose token differs from the one before it on its connection counts as a proxy's. The same cut then gave 1.04x.

**Test.** `RollTest.anAcknowledgementByTcpIsNoAnswer` failed without the fix, under both protocols. It replaces a test that asserted the opposite. `norCanAConnectionThatMixesCallers` failed without the second part.

**Cost.** [A dip](dip-starts-ceiling.md) of HTTP/1.1 callers, or of HTTP/2 clients that do not read while idle or share a connection among tokens, holds back the next surge, as on 1120b0c4. A dip of HTTP/2 devices behind the same balancer was followed by twice the traffic, with no refusal.

**Not tried.** Trusting acknowledgements from many addresses. A balancer may keep its callers' addresses, and the last row would remain.
