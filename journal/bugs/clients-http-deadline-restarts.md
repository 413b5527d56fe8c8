# `GuardedHttpClient` outlived its deadline

**Found.** A model-run outside test allowed redirects. Under a deadline of 1 s, calls took 1.6 s, 3.2 s, or as long as the peer stayed frozen. A request's own
timeout did not bound its body.

**Cause.** The deadline was left to `HttpRequest.timeout`. The JDK starts that afresh for each redirect and resend, and stops it while it skips a redirect's
body.

**Fix.** One `Alarm` covers the whole call, at the earlier of the deadline and the request's timeout. It cancels `sendAsync`, and interrupts `send`. Building
`send` on `sendAsync` was rejected: the JDK completes that on the common pool.

**Test.** `WholeDeadlineTest.itCoversRedirects` and `aRequestsOwnTimeoutIsOneToo`. Seen to fail on the old code.

**Cost.** A timer for each call. A request's `timeout` now ends a long download too. A redirected request still carries the first one's `Deadline-Ms`, since the
JDK copies the headers.
