# The switch for hidden retries stopped the Java client from failing over

**Found.** A model-run outside test called `turnOffHiddenRetries()` in a program that also used the client, with two of three gateways dead. Up to 52 of 100
checkouts ended `UNKNOWN`, and none of those had been sent.

**Cause.** With that switch the JDK reports a refused connection as `IOException: Too many retries`. The client looked only at the outermost exception.

**Fix.** Any failure before the request has left is no attempt (see [clients-tls-close-says-refused](clients-tls-close-says-refused.md)), and the reason is
sought along the chain of causes.

**Test.** `WhatLeftTest.aRefusedConnectionIsNoAttemptUnderAnyException`. Seen to fail on the old code.

**Cost.** None.
