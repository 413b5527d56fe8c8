# Hung token suppliers took threads without bound

**Found by** a model-run check of the client's earlier fixes.

**How it showed.** While a provider hung, each retry left one more thread waiting for it, even after its call had ended.

**Cause.** Retries asked on an unbounded pool, and nothing told a supplier that its call was over. That pool also ran callbacks, whose thread-locals a supplier could find there.

**Fix.** Each renewal has a new thread, which is interrupted when its call ends. The process has at most 64. Beyond that a retry goes with its call's first token.

**Tests.** `GivingUpTest.theSupplierOfARetryIsInterruptedWhenItsCallEnds` and `onceSixtyFourSuppliersHangARetryGoesWithTheTokenThatItHas`, which failed before.

**Cost.** A thread's start for each retry. While 64 hang, a retry of any client in the process can get `expired_token`.
