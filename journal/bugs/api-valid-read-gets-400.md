# After a gateway's pause, the Java client called valid reads malformed

**Found by** a model-run outside test.

**How it showed.** With a budget of 2 s and no HTTP/2 connection yet, a pause of 1 s ended 84 to 165 of 750 reads with 400 `malformed_request`, on Java 17 and 25.

**Cause.** The woken gateway hangs up on some calls and upgrades another. The JDK resends the first over that HTTP/2 connection, and leaves the headers of the upgrade on them. The gateway must refuse those.
The client took that for the call's end.

**Fix.** `malformed_request` for a copy that the JDK resent counts as the closed connection that it was. A request that really is malformed gets its 400 at the next attempt. Forbidding the JDK's copies was
not chosen: they also carry the streams that a stopping gateway turns away, at no cost to the retry budget.

The tester also suspected that an `Error` of the token supplier on a later attempt left the call hanging. It now fails the future.

**Test.** `WhatLeftTest.aCopyThatTheJdkResentAndGarbledDoesNotEndTheCall` failed without the fix. The script holds with and without its control. In it about 300 of the 750 reads are refused with 503 and a hint, as a woken gateway's backlog is.
