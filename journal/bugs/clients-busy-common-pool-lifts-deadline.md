# A busy common pool lifted the deadline of a body

**Found.** A model-run outside test kept the common pool busy. A stalled body was not ended at its deadline of 1 s.

**Cause.** `TimedBody` ran its expiry on that pool.

**Fix.** `Alarm` has threads of its own.

**Test.** `WholeDeadlineTest.itNeedsNoThreadOfTheCommonPool`. Seen to fail on the old code.

**Cost.** None. The JDK still hands over the responses of `sendAsync` on the common pool, so those can expire while it is busy.
