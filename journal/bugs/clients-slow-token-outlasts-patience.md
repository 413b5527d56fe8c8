# A slow token supplier held a call past its patience

**Found by** a model-run outside test of the Java client.

**How it showed.** With a patience of 2 s and a provider frozen for 8 s, `sendAsync` itself returned after 8 s.

**Cause.** The first token was asked for on the caller's thread.

**Tried and undone.** Every token was asked for on the client's threads. That broke suppliers that read a thread-local, and [made one shopper pay for others](clients-pays-with-anothers-token.md), which is worse.

**Fix.** The supplier stays on the caller's thread, which is interrupted when the patience ends. The interrupt is cleared before the call returns. That ends a wait in `HttpClient.send`, `Future.get`, a queue or a latch.

**What cannot be fixed.** A supplier that ignores interrupts still holds its caller, and `sendAsync` still waits for the token. A plain `ThreadLocal` can be read only on its own thread, and the manual promises suppliers that thread.
Java has no way to leave a running method but for it to return or throw. To try another thread first is no way out, since a supplier with a fallback answers there too, for the wrong account.

**Tests.** `GivingUpTest.aSupplierThatWaitsIsInterruptedWhenThePatienceEnds`, which failed before. `aSupplierThatIgnoresInterruptsStillHoldsItsCallerPastThePatience` is expected to fail.

**Cost.** A timer for each call. A renewal that takes longer than the whole patience is cut off each time, where it used to finish for the next call.
