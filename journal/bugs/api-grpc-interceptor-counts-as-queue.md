# A gRPC interceptor's own time counted as a queue

**Found by** a model-run outside test.

**How it showed.** Behind an interceptor that took 60 ms, an idle service refused 716 of 1,000 calls.

**Cause.** Interceptors that are added after the guard run before it, and the first wait ended only at the guard.

**Fix.** It ends at the tracer's `serverCallStarted`, before any interceptor.

**Test.** `GrpcGuardTest.anInterceptorsOwnTimeIsNoQueue`, which failed before. The script has 0 of 1,000, also with `--device --millis=200`.

**Cost.** With `callExecutor`, the wait of the headers for the second executor is no longer counted; that of the message is. Time that an outer interceptor spends in `onMessage` or `onHalfClose` still counts, since no tracer's event falls between the executor and those. Both are from the code.
