# Spring answered 200 for an order whose dependency had died

**Found.** A model-run outside test killed the stock service of `examples/spring-boot`. All 20 orders got 500 without a hint on Spring Boot 4.2.0, and `200 OK` on
4.0.0 and 3.5.7.

**Cause.** The `UnansweredException` had an `EOFException` at the bottom of its causes. Spring takes that, or a last message with "broken pipe" or "connection
reset by peer", to mean that its own caller has gone, and swallows it.

**Fix.** An `UnansweredException` keeps the failure as a suppressed exception. Its only cause is one that names the trouble. That is done in the constructor, so
it also covers gRPC's failures and an application's own.

**Test.** `GuardedHttpClientTest.aPeerThatHangsUpLeavesNoEndOfFileOrBrokenPipeAmongTheCauses`. Seen to fail on the old code.

**Cost.** Code that read `getCause()` must read `trouble()` or `getSuppressed()`.
