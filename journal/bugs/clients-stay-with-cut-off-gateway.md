# The Java client stays with a gateway that is cut off from the pricing tier

**Found by** a model-run outside test.

**How it shows.** One of two gateways loses its links to the pricing node, and its `/readyz` stays 200. In two runs, 9 and 7 of 16 clients failed all their calls for over 20 s. With that gateway killed instead, none did.

**Cause.** A client leaves a gateway that is silent or closed, and otherwise draws again only every 2 minutes. This one answers. Neither it nor the client can tell its cut from a stall of the whole tier.

**Fix.** The client finds out by a call that it was to make anyway. When two calls have ended in `stalled`, `unavailable` or `expired`, and its gateway has served none since, the next begins at another gateway. At most one a second does.
If that one is served, and its own gateway serves nothing in the next second, the client moves. A write that has already failed goes there as `Attempt: 2`, since with over eight gateways the other would take it for new. `Home` has the rules.

A call that is still waiting or booked counts for nothing, so a stall that callers outlast changes nothing. No call is sent more often, and the folding of outcomes is untouched.

**Rejected.**

- Failing `/readyz` would empty a balancer's pool when the whole tier stalls.
- Moving after a refusal would take a ticket away from the gateway that booked it. Moving only new calls would, in every stall, take away the first attempts that earn the waiting calls' retries.

**Test.** `TallowpayClientTest.leavesAGatewayThatServesNothingForOneThatServes` and `aWriteThatIsSentAgainElsewhereSaysThatItIsARetryAndStaysUnknown`, which failed before, and `HomeTest`. In the script, each client at that gateway now loses two calls, and then none.

**In a stall of all.** 41 clients sent 200 checkouts a second to three gateways, half of them from one client. The old and the new client ran side by side, on four shared cores. These are whole runs' attempts, not windows:

| Frozen | Budget, patience | Pairs | At the gateways: old | New | At pricing: old | New |
|---|---|---|---|---|---|---|
| Pricing, 12 s | 2 s, 4 s | 1 | 6,306 | 6,310 | 3,535 | 3,545 |
| Ledger, 12 s | 2 s, 10 s | 1 | 6,506 | 6,505 | 4,272 | 4,434, with 188 more paid |
| Pricing, 35 s | 21 s, 30 s | 5 | 12,046 to 12,700 | 12,055 to 12,994 | 4,547 to 4,904 | 4,305 to 4,801 |

In the last row the means at the gateways are 12,342 and 12,256. One new run had 207 `UNKNOWN` of 10,400, where the other nine runs had 0 to 37; that was not traced. The drills' devices use `Intention` alone, so they do not move in this way.

**Cost.** Two calls must fail first, which with the default patience can take 30 s each. After a stall that outlasts two of its calls, a client opens a connection to one more gateway, and a slow caller may stay there. A client with one URL, such as a balancer's, has nowhere to go.
