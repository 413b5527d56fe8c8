# The Java client said `REFUSED` for a paid checkout when a TLS connection closed

**Found.** A model-run outside test closed TLS 1.2 connections after the request had been passed on. One close in 1,000 to 5,000 gave `REFUSED` for a key that was
applied.

**Cause.** The client took an `SSLHandshakeException` for proof that nothing was sent. java.net.http also throws it on an established connection. The same trust
was put in `ConnectException` and `HttpConnectTimeoutException`, which can come from the JDK's own second copy of a request.

**Fix.** Only `Departure` says whether the request left, and it lets nothing leave once it has said no. The exception only chooses how to go on. `Departure`
also counts copies, so a refusal of a copy that the JDK resent leaves the write `UNKNOWN`. Java 25 resends after `REFUSED_STREAM` and `GOAWAY`.

**Test.** `WhatLeftTest.noExceptionClearsTheDoubtAboutARequestThatLeft` and `aRefusalOfTheJdksSecondCopySaysNothingOfTheFirst`, which stage the order of events.
Seen to fail on the old code.

**Cost.** On Java 25 a request that a stopping gateway never read counts as one whose connection closed: it is `UNKNOWN` until another gateway answers.
