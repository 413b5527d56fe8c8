# A guarded caller stayed in a stall that was over

**Found by** a model-run outside test of the adapters under faults.

**How it showed.** After one freeze of 4 s, a gRPC edge that made two calls in parallel served nothing for as long as it was watched. And a job's next batch, 20 s after a freeze, had 49 of 50 calls refused.

**Cause.** Only an answer ended a stall. In the first case the route let one call through as its probe and refused its sibling, so the handler failed, and gRPC cancelled the probe. In the second nobody had probed, and the evidence never aged.

**Fix.** A request whose call is a probe may make all its calls, as one that probes a door already could. And the library's gates forget a stall once no call has been under way for a second. The platform's gates do not: their callers wait in a queue that probes.

**Cost.** A batch that follows a lull reaches a frozen service whole. Calls that fan out and cancel each other outside any request can still keep a route stalled.

**Tests.** `DoorTest.aRequestThatProbesARouteMayMakeAllItsCalls` and `aRouteKnowsNothingOfAStallAfterALull`.
