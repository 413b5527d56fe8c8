# The guarded client stayed on a silent HTTP/2 connection

**Found by** a model-run outside test of the adapters.

**How it showed.** After one connection's packets were dropped, calls to a healthy peer timed out for all 60 s that were watched.

**Cause.** The JDK keeps a connection whose streams time out, and has no way to drop it.

**Tried: a detour over HTTP/1.1.** After three silent calls in a row, calls went over HTTP/1.1, and one tried the old connection at least every 30 s. That cured this case, but [failed a healthy host](detour-fails-healthy-http2-host.md), and was undone.
The wrong guess was that silent calls show a dead connection. Slow answers look the same, and `HttpClient` offers no PING to tell them apart.

**Fix.** `wrap` takes the builder, so the guard can make a true second client. After three silent calls in a row, `Carrier` sends that host's later calls through one. If the host was only slow, that costs a dial and changes no answer.
The old client is closed once its calls have ended, or on Java 17 left to the collector.

**What cannot be fixed.** A client that was wrapped ready built still stays. In the JDK's source, a connection in use leaves the pool only when it fails, runs out of streams or is told to by the peer, and [no twin can be made](api-redirect-repeats-deadline.md).

**Tests.** `SilentNetworkTest.callsLeaveEachConnectionThatHasGoneSilent`, which was the expected failure, and `CarrierTest`. `aClientThatWasWrappedReadyBuiltStillStays` is expected to fail.

**Cost.** A host that has once been silent has a client of its own, with its thread.
