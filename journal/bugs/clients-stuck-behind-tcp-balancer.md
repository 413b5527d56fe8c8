# Behind a TCP balancer the Java client never left a silent gateway

**Found.** A model-run outside test froze a gateway behind HAProxy. All 130 later checkouts of one client ended `UNKNOWN`, while new clients were served at once.

**Cause.** java.net.http keeps one HTTP/2 connection to an address until TCP ends it. A timeout resets only the stream.

**Fix.** `Connections` takes a new `HttpClient` when an attempt times out or is cancelled, unless that gateway has answered since it left or in the last 1.5 s.
The JDK has no way to close one connection.

**Test.** `WhatLeftTest.aConnectionThatFellSilentIsNotUsedAgain`. Seen to fail on the old code.

**Cost.** A new handshake after such a timeout, at most once in 1.5 s for each client. The old `HttpClient` keeps its thread and sockets until it is collected.
Calls that began before the first timeout still wait on the silent connection.
