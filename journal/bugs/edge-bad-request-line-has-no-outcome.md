# A write with a bad request line got no Outcome

**Found by** a model-run outside test, without a script.

**How it showed.** The 400 or 414 for a garbled or overlong HTTP/1.1 request line had no `Outcome` header.

**Cause.** Netty hands such a request on as `GET /bad-request`, and reads get no `Outcome`.

**Fix.** `Http1Decoder` gives it a method of its own, so it is answered as what may have been a write.

**Test.** `Http1RulesTest.aWriteWhoseRequestLineCannotBeReadIsToldThatItWasRefused`: both cases failed before.

**Cost.** None.
