# Behind nginx, requests on kept connections arrive after a cut with their whole deadline

**Found by** a model-run check of [the same fix for HAProxy](clients-haproxy-delivers-late.md). It is open.

**How it shows.** Ten checkouts with deadlines of 2 s, sent as a cut of 10 s began, were all paid 14 s later. Their callers had timed out, so no answer was wrong.

**Cause.** The kernel resends the bytes until the cut ends, and nginx has no setting for a TCP user timeout. The gateway cannot tell how long they took.

**Not tried.** nginx closes a connection that is idle for 2 s. A gateway that knew this could count any longer silence before a request as spent.

**Test.** `LinkWatchTest` has the gateway's side, a cut that begins in a gap, as expected to fail. No test has nginx's.
