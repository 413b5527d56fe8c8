# A caller's failing body handler made a healthy peer stalled

**Found by** a model-run outside test.

**How it showed.** With a handler or parser that threw, over half of 100 calls to a healthy server were refused as `stalled`.

**Cause.** Only an `IOException` was examined for whose fault it was, and a handler that threw before it gave a subscriber left no trace.

**Fix.** Every failure is examined (`Exchange.excusePeer`), and a handler that throws is noted as the caller's own.

**Test.** `GuardedHttpClientTest.aHandlerOrParserThatThrowsNeverMakesThePeerStalled`, and the script.

**Cost.** None.
