# Spring's problem details made a 500 of a refusal

**Found by** a model-run outside test, from the code.

**How it showed.** With problem details on, a refusal during serialisation was a 500 with no hint.

**Cause.** Spring then sets the status and writes the body itself, with no `sendError` and no exception for the filter.

**Fix.** When a 500 is set, the filter looks among the request's attributes, where Spring Boot leaves the exception. If a refusal is behind it, the refusal's status is set instead, and gets its hint.

**Test.** `GuardFilterTest.everyOtherWayToSayBusyIsBooked` with `/refused-as-problem`, and the script. Both failed before.

**Cost.** The body is still the framework's, and says 500. An exception handler that answers a refusal with a 500 is overruled in the same way.
