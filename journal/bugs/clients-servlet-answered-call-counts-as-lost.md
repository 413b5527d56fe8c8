# An answered call counted as lost

**Found by** a model-run outside test, before any release had the cause.

**How it showed.** An asynchronous handler read a third party's 429 and sent a 500. Its caller got a 503 with a hint.

**Cause.** The route noted every 429, 503 and 504 as lost, also those that the application got.

**Fix.** The client first tells the route that it is passing the reply on. [The whole account](api-jersey-async-refusal-becomes-500.md#an-answered-call-counted-as-lost) has the rest.

**Test.** The script, and `GuardedHttpClientTest.onlyAReplyThatIsThrownIsTheErrandsLatestTrouble`.
