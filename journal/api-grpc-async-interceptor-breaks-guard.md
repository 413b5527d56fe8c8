# The gRPC guard failed behind an asynchronous interceptor

**Found by** an independent tester.

**How it showed.** Behind an interceptor that started calls on its own thread, every call ended in a `NullPointerException`.

**Cause.** The guard found the call's timer and deadline only in its context.

**Fix.** It also finds them by the identity of the call's headers. If an interceptor passes on neither, the call fails with a message that says what to do.

**Test.** `GrpcGuardTest.aCallThatAnInterceptorStartsOutsideItsContextKeepsItsDeadline`, which failed before. The script answers 20 of 20.

**Cost.** One entry in a concurrent map for each open call.

**The script has a race of its own.** It once answered 19 of 20, with "Half-closed without a request". Its interceptor hangs both events on an unfinished future, which may then run them in reverse.
With a pause of 20 ms after `startCall`, the unguarded server fails so 20 of 20 times. The script is unchanged.
