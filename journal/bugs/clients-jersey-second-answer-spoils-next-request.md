# On Jetty, a refusal under Jersey spoiled the connection's next request

**Found by** the first run of the test for [`@ManagedAsync`](clients-jersey-managed-async-has-no-errand.md).

**How it showed.** After an asynchronous resource's refusal, the next request on the connection got an empty 200, or a 503 that was not its own. That 503 came 22 times in 300 with Jersey 3.1.10, and 34 times with 4.0.3. As many calls ended without an answer.

**Cause.** Jersey answers an unmapped exception twice, the second time after `complete`. By then Jetty may be using the same response object for the next request.

**Fix.** Once a refusal has been sent, the filter's wrapper says that it is committed, and drops the status, headers and stream of the second answer. Then 0 of 1,500 were spoiled, with each version.

**Test.** `SecondAnswerTest`, which failed before.

**Cost.** None.

**Not the filter's.** An exception that is no refusal does the same without the filter: about 100 of 400 such pairs went wrong on Jetty.
