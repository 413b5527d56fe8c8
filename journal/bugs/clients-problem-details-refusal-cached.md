# A refusal in Spring's problem details was cached

**Found by** a model-run outside test, trying to break [the fix for problem details](api-problem-details-hide-refusal.md).

**How it showed.** The 504 kept the handler's `max-age=3600`, and a cache served it long after the stall.

**Cause.** That path changed the status alone. Only a refusal that the filter wrote itself forbade caching.

**Fix.** Both paths forbid it.

**Test.** `GuardFilterTest.aRefusalIsNotCachedAsTheAnswerWouldHaveBeen`, and the script.

**Cost.** None.
