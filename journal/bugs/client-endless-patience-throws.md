# The client took an endless patience, and then threw on every send

**How it showed.** After `withPatience(Duration.ofMillis(Long.MAX_VALUE))`, each `send` threw `ArithmeticException`.

**Cause.** `Duration.toNanos` throws beyond 292 years. The budget, `Deadline.after`, both limits' targets and the timeout of a request to `GuardedHttpClient` had the same fault.
Just under 292 years, adding the grace for an answer would overflow.

**Fix.** Every span that a user gives goes through `Deadline.nanosOf`, which cuts it to 73 years. Refusing such values was the other option, but they are the usual way to write "no limit".

**Tests.** `TallowpayClientTest.anEndlessBudgetAndPatienceAreNoLimit`, `WholeDeadlineTest.anEndlessTimeoutIsNoLimit` and `EndlessSpanTest`.
