# The gRPC guard refused calls whose handler had run

**Found.** A model-run outside test paused a grpc-kotlin service. Calls were told "refused before the handler started", and were charged.

**Cause.** The guard judged a call at its half-close, when the stubs of grpc-java start a handler. It had already passed the message on, and grpc-kotlin starts
on that.

**Fix.** The message is passed on only once the call is admitted. At first it was held until the half-close, which [caused a bug](clients-grpc-held-message-is-closed.md). The listener of a refused call hears that it was cancelled.

**Test.** `GrpcGuardTest.aHandlerThatStartsOnItsMessageNeverGetsThatOfARefusedCall`. Seen to fail on the old code.

**Cost.** Interceptors inside the guard no longer see the message of a refused call.
