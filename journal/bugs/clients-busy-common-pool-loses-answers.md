# A busy common pool hid answers from the Java client

**Found.** A model-run outside test kept the common pool busy. A checkout that was answered at once ended `UNKNOWN` after 21 s.

**Cause.** The JDK completes the future of `sendAsync` on that pool, whatever executor the client has.

**Fix.** `Answer` takes the response from its body's reader. A request that has no connection after 2 s is given up by the client's own timer. A blocking `send`
was rejected, since a stall would then hold a thread for every waiting call.

**Test.** `WhatLeftTest.aBusyCommonPoolHidesNeitherAnAnswerNorAClosedPort`. Seen to fail on the old code.

**Cost.** While the pool is busy, a refused connection is noticed after 2 s, and one that closes only at the timeout.
