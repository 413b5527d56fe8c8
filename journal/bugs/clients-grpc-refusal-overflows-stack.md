# A guarded channel's refusals overflowed the caller's stack

**Found by** a model-run outside test.

**How it showed.** A worker began each call when the last had ended. Once its peer was killed it overflowed its stack, and 27,000 of 30,000 items never ended.

**Cause.** A refusal called the listener inside `start`.

**Fix.** It goes through the call's executor, or a pool of the guard's if the call names none, with the caller's context and errand.

Starting the real call with an expired deadline would have used the channel's executor. It was rejected: an interceptor below could set a new deadline, and the refused call would be sent.

**Test.** `GrpcGuardTest.aRefusalReachesItsListenerOffTheCallersStackAndOnItsErrand`, and the script. `aStalledPeerIsSparedNearlyAllCalls` now names a direct executor, since it looks for the refusal at once.

**Cost.** A hop between threads for each refusal of an asynchronous call.
