# Behind a forward proxy the Java client never sent a call again

**Found by** a model-run outside test.

**How it showed.** With `-Dhttp.proxyHost` and no direct way out, 10 of 10 checkouts whose connection closed waited 15 to 25 s and ended `UNKNOWN`.

**Cause.** A greeting dials the gateway directly. Its failure was taken for a gateway that is away, so the client only greeted again.

**Fix.** If the JVM has an HTTP proxy for that URL, a question for room that gets no reply counts as not understood. The client then returns as it does behind any HTTP proxy.

Surveys are unchanged. If they counted as answered too, callers would take a silent fleet for one silent gateway, and return too close together.

**Test.** `TallowpayClientTest.behindAForwardProxyACallIsSentAgainThoughNoGreetingGetsOut`, which failed before, and the script.

**Cost.** A client that has a proxy and also a direct way may send to a gateway that did not answer its greeting.
