# The gRPC guard failed behind an asynchronous interceptor

**Found by** a model-run outside test.

**How it showed.** Behind an interceptor that started calls on its own thread, every call ended in a `NullPointerException`.

**Cause.** The guard found the call's timer and deadline only in its context.

**Fix.** It also finds them by the identity of the call's headers. If an interceptor passes on neither, the call fails with a message that says what to do.

**Test.** `GrpcGuardTest.aCallThatAnInterceptorStartsOutsideItsContextKeepsItsDeadline`, which failed before. The script answers 20 of 20.

**Cost.** One entry in a concurrent map for each open call.

**The script had a race of its own.** It once answered 19 of 20, with "Half-closed without a request". Its interceptor hung both events on an unfinished future, which could then run them in reverse.
With a pause of 20 ms after `startCall`, the unguarded server failed so 20 of 20 times. The interceptor now queues both events on its one thread. With that pause the guarded server answers 20 of 20, and release 0.4.0 still fails all 20 with the `NullPointerException`.
