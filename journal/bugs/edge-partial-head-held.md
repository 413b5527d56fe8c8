# A partial head was held for 120 s, not 10

**Found by** a model-run outside test, without a script.

**How it showed.** Part of an HTTP/2 frame, or part of an HTTP/1.1 head behind a whole request, kept its connection until the idle limit.

**Cause.** The clock for a slow sender ran only for requests that the decoders had handed on. HTTP/1.1 also started it at a read, but the whole request in the same read stopped it.

**Fix.** Both decoders say whether they hold part of something, and the sweep drops an otherwise idle connection that has done so for the slow limit.

**Test.** `LimitsTest.aPartOfAHeadBehindAWholeRequestIsDropped`: all four cases failed before.

**Cost.** None.

**What failed.** The first version of the test passed over HTTP/2 without the fix. Its client acknowledged a ping, which completed the partial frame and broke the protocol.
