# A streamed body that broke off was no refusal

**Found.** A model-run outside test reset a connection in the middle of a body that Spring's `RestClient` was reading. The caller got a bare 500.

**Cause.** `send` had already returned the stream. Only a deadline reached its reader as an `UnansweredException`.

**Fix.** `TimedBody` hands every failure of the peer's to the reader as one.

**Test.** `GuardedHttpClientTest.aBodyCutShortIsThePeersFaultAndOneThatCannotBeStoredIsNot`. Seen to fail on the old code.

**Cost.** None.
