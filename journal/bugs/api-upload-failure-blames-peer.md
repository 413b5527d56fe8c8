# A request body that could not be read was blamed on the peer

**Found by** a model-run outside test, from the code.

**How it showed.** A publisher's own `IOException` came out as an `UnansweredException`, and counted as a call that the peer left unanswered.

**Cause.** Only failures of the response's reader were told apart.

**Fix.** `WatchedUpload` reports the publisher's failure first.

**Test.** `GuardedHttpClientTest.aRequestBodyThatCannotBeReadIsNotThePeersFault`, which failed before.

**Cost.** None.
