# A refused gRPC call said that it was ready

**Found by** an independent tester.

**How it showed.** `isReady()` was true on a call that the guard had refused, so a sender that writes while it is true would not stop.

**Cause.** The stand-in for an unsent call inherited `ClientCall`'s default.

**Fix.** It says false.

**Test.** `GrpcGuardTest.aRefusedStreamIsNeverReady`, which failed before.

**Cost.** None.

**A lead from the same run, not settled.** Some streams end with the caller's own `DEADLINE_EXCEEDED`, which cannot carry a pushback. With a deadline of 1.5 s, that befell 53 of 9,000 streams, all sent around a 1 s freeze of the edge, and no unary call of that time. A 3 s freeze of the inner service caused none. In the first seconds, on a busy machine, it befell all kinds of call. The cause was not traced.
