# The gRPC guard dropped a close from another thread

**Found by** a model-run outside test of the clients and adapters.

**How it showed.** Up to 3% of the calls that a timer closed with `UNAVAILABLE` heard nothing until their deadline.

**Cause.** A call counted as judged before the door had decided. A close in between took it for refused, and so for closed already.

**Fix.** The second thread waits for the decision.

**Test.** `QueuedCallTest.aCloseFromAnotherThreadIsSentThoughTheCallIsJustBeingJudged`, which failed before.

**Cost.** A lock for each call.
