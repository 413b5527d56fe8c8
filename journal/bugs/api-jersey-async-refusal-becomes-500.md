# A refusal in an asynchronous or forwarded Jersey resource became a 500

**Found by** [reading an earlier fix](api-bare-500s-that-remain.md).

**How it showed.** With the service behind frozen, 100 of 100 calls got a 500 with no hint.

**Cause.** The filter knew of a lost call only from its exception. Jersey keeps that to itself, and sends a 500 that cannot be held back.

**Fix.** The errand notes that a guarded call got no answer, until the handler begins another. A `sendError(500)` that cannot be held, and for which the request shows no exception, then becomes a 503 or 504.
Neither says that nothing was done, and a 429 is never guessed.

The same note could have mended [Spring's forms](clients-spring-form-refusal-is-400.md) and [its timeout](api-spring-timeout-in-body-gives-500.md) too. But a handler may do without a call and then find a real mistake,
and that 400 must stay one. So the note is used only where there is no better evidence.

The first version left the refusal uncommitted. Jersey then wrote a second answer while Tomcat sent the first, and up to 41 of 3,000 lost their hint or their connection. It is now sent at once: 0 of 6,000.

**Test.** `GuardFilterTest.everyOtherWayToSayBusyIsBooked` with the two `unexplained` paths, which failed before, `anErrorWithAnotherCauseStaysWhatItIs`, and
`GuardedHttpClientTest.aStreamThatBreaksOffIsTheErrandsLatestTrouble`. The script has 0 of 100, with and without `--forward`.

**Cost.** In an asynchronous or forwarded handler that does without a lost call, and then sends a 500 for another reason, the caller is told to come back.

## An answered call counted as lost

**Found by** a model-run outside test, before any release had the note: `harness/finds/clients-servlet-answered-call-counts-as-lost`.

**How it showed.** An asynchronous handler read a third party's 429 and sent a 500. Its caller got a 503 with a hint.

**Cause.** The route noted every 429, 503 and 504 as lost, also those that `GuardedHttpClient` returns to the application.

**Fix.** The client first tells the route that it is passing the reply on. The peer's limit hears the same as before.

**Test.** `GuardedHttpClientTest.onlyAReplyThatIsThrownIsTheErrandsLatestTrouble`, which failed before. The script holds.
