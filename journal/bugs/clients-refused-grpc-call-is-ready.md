# A refused gRPC call said that it was ready

**Found by** a model-run outside test.

**How it showed.** `isReady()` was true on a call that the guard had refused, so a sender that writes while it is true would not stop.

**Cause.** The stand-in for an unsent call inherited `ClientCall`'s default.

**Fix.** It says false.

**Test.** `GrpcGuardTest.aRefusedStreamIsNeverReady`, which failed before.

**Cost.** None.

**A lead from the same run, which is no bug.** Some streams end with the caller's own `DEADLINE_EXCEEDED`, which cannot carry a pushback. With a deadline of 1.5 s, that befell 53 of 9,000 streams, all sent around a 1 s freeze of the edge, and no unary call of that time. A 3 s freeze of the inner service caused none. In the first seconds, on a busy machine, it befell all kinds of call.

A second run sent all four kinds of call, with that deadline, through two freezes of 1 s. Streams that last 0 or 0.2 s never ended so, and every refusal had its pushback. Of about 2,100 calls with streams that last 0.6 s, 196 ended so, all of them streams, and 136 did without the guard.
The freeze and the stream's own length add up to more than the deadline, so the caller's timer ends the call. No reply could come in time, and no time is left for a retry.
