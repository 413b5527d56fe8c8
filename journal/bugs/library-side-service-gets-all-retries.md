# A service that only some requests call gets twice its organic rate after a freeze

**Found by** a model-run outside test. It is open.

**Promise.** L2 and B4: in a guarded chain, attempts reaching any tier stay at most 1.2 times its organic rate through a 4 s freeze.

**Steps.** Tomcat with `GuardFilter(EDGE)` takes 480 orders a second. One in six (80 a second) calls a fraud service through `GuardedHttpClient`; that one has
`GuardFilter(INNER)`. Devices are dated and marked, and retry only with a ticket, at the booked time. SIGSTOP the fraud service for 4 s. Arrivals are counted by a filter in front of its guard.

**Got.** **2.0x** for 12 s after it woke (1.95x over a window of 1,000 organic calls, leaving out what waited in its sockets). Devices that obeyed every booking needed up to 13 attempts.
A second run, on busier cores, had 1.73x.
`--control` (all orders call it, at the same 80 a second) holds at 1.17x, with 3 attempts at most. By the arithmetic it is 1 + (1/6) / share: 2.7x behind a cache that hits 90%, and more the rarer the call.

**Cause** (from the code and the figures). The edge books retries at a sixth of *all* first attempts of its door, but the requests that failed are just those that need the
frozen service, so all its retries go there. `Route.leave` has no retry budget: it sends every marked call. The inner door's `InnerBudget` turns most of them away, after they have
*reached* it; its 429 makes the edge book them again, which keeps the rate up. A budget for marked calls on the `Route` would hold them back before they are sent.
One frozen shard of several behind an edge should do the same to that shard (not run).

With stock gRPC devices this did not show beyond the first second (2.6x), because of [another bug](library-stock-grpc-retry-not-booked-again.md). Fixing that one will uncover it there.

