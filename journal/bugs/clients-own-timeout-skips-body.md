# A request's own timeout did not bound its body

**Found.** A model-run outside test called a peer with a timeout of 1 s, for a caller that sent no deadline. The peer stalled in the body, and the call had not
ended after 20 s.

**Cause.** The timeout was sent as `Deadline-Ms`, but only the errand's deadline was given to the body.

**Fix.** One deadline, the earlier of the two, covers the whole call. See [clients-http-deadline-restarts](clients-http-deadline-restarts.md).

**Test.** `WholeDeadlineTest.aRequestsOwnTimeoutIsOneToo`. Seen to fail on the old code.

**Cost.** A request's `timeout` now ends a long download too.
