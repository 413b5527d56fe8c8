# Spring's read timeout gave a 500 with no hint

**Found by** a model-run outside test.

**How it showed.** With `setReadTimeout` and a frozen service behind, 20 of 20 calls got a bare 500.

**Cause.** Spring cancels the future and throws an `HttpTimeoutException` of its own, with no cause.

**Fix.** A cancelled call notes that on its errand. An `HttpTimeoutException` that then leaves the handler counts as expiry. Other exceptions stay what they are.

**Test.** `GuardedHttpClientTest.aFrameworksTimeoutIsTroubleOnlyAfterItCancelledAGuardedCall`, which failed with the old way of finding trouble. The script has 0 of 20.

**Cost.** None. Spring does not tell the client its timeout, so no `Deadline-Ms` goes down for it. If it falls while the body is read, Spring closes the stream instead; that case has [its own fix](api-spring-timeout-in-body-gives-500.md).
