# A slow token supplier held a call past its patience

**Found by** a model-run outside test of the Java client.

**How it showed.** With a patience of 2 s and a provider frozen for 8 s, `sendAsync` itself returned after 8 s.

**Cause.** The first token was asked for on the caller's thread.

**Tried and undone.** Every token was asked for on the client's threads. That broke suppliers that read a thread-local, and [made one shopper pay for others](clients-pays-with-anothers-token.md), which is worse.

**A second fix, undone too.** It interrupted the caller's thread when the patience ended. A model-run check of it found that a renewal of 1.5 s then never finished under a patience of 1 s: 4 of 4 calls failed, where only the first had before. That is worse than a late return.

**A third try, never released.** Each first token was asked for on a new thread, which inherits from its own caller, and the wait ended with the patience. That cured the test below, and mixed up no inherited thread-locals.
But a supplier that read a plain `ThreadLocal` with a default sent the default account's token. No test had covered that, and `CallersTokenTest.soDoesOneWhoseThreadLocalNoOtherThreadInherits` now does.

**Why it is hard.** A plain `ThreadLocal` can be read only on its own thread, and the manual promises suppliers that thread.
Java has no way to leave a running method but for it to return or throw. To try another thread first is no way out, since a supplier with a fallback answers there too, for the wrong account.

**Test.** `GivingUpTest.aSlowFirstTokenStillHoldsItsCallerPastThePatience` is expected to fail.
