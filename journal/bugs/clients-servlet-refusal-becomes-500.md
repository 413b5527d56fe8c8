# A refusal from below became a bare 500

**Found.** A model-run outside test threw an `UnansweredException` in a task of `AsyncContext.start`, which hung for 30 s, and during Spring's serialisation.

**Cause.** Neither passes through the filter. Spring calls `sendError(500)` for the second.

**Fix.** The task is wrapped, and refuses and completes. `sendError(500)` refuses instead if the request's `jakarta.servlet.error.exception` has such a cause.

**Test.** `GuardFilterTest.everyOtherWayToSayBusyIsBooked`. Seen to fail on the old code.

**Cost.** None.
