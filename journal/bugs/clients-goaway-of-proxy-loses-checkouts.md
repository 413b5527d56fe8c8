# A proxy's routine GOAWAY lost checkouts

**Found by** a model-run outside test of the clients and adapters.

**How it showed.** Behind nginx with HTTP/2, at 800 calls a second and a round trip of 150 ms, about 1% ended `UNKNOWN`.

**Cause.** nginx leaves a connection after 1,000 requests. The client took those that crossed its GOAWAY for cut off, and sent them as retries. The load generator did not.

**Fix.** Such a request was not processed, and goes again as the same attempt.

**Test.** `Http2WireTest.onlyARequestBeyondAGoAwayIsKnownToBeUnprocessed`, which failed before, and two in `IntentionTest`.

**Cost.** None.
