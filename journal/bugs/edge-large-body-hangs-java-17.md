# An oversized body ended unknown on Java 17

**Found by** a model-run outside test, without a script.

**How it showed.** On a warm HTTP/2 connection, Java 17's client timed out on bodies of 70 KB, 300 KB and 5 MB: 30 of 30. Java 25 got 413.

**Cause.** The gateway answered and reset the stream with `NO_ERROR`, as RFC 9113 allows, and never widened its window. Java 17's client does not deliver an answer before it has sent the whole body.

**Fix.** A stream that is answered early stays open with a wide window, and the rest of its body is thrown away. It is reset if it has not ended within the limit for sending a request.

**Test.** `Http2RulesTest.aCallerWhoIsAnsweredEarlyMayFinishSendingItsBody`, which failed before, and `LimitsTest.aStreamThatIsAnsweredEarlyAndNeverEndedIsReset`. Java 17 and 25 then got 413 in 40 of 40 tries each. `framesThatCrossedOurResetAreIgnored` relied on the early reset, and now provokes one with a malformed head.

**Cost.** A caller may send up to 10 s of body that is thrown away.
