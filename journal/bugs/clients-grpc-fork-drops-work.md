# The gRPC guard dropped work that a handler had detached

**Found.** A model-run outside test filed receipts from a forked context. All 50 orders were answered, and no receipt was filed.

**Cause.** The errand was a value of the context, so it survived `fork()`, and its deadline was put on every call. Under `Context.ROOT` the thread's errand did
the same.

**Fix.** `ErrandScope` applies an errand only in a context that still has the call's deadline and cancellation. It opens before the call starts. A first draft
opened it at admission, which would have lost the errand behind any interceptor that keeps the starting context.

**Test.** `GrpcGuardTest.workThatAHandlerDetachesHasNoneOfItsDeadline`. Seen to fail on the old code.

**Cost.** Detached calls carry no retry mark. A deadline that came only as `Deadline-Ms` now cancels the handler's context, as gRPC's own does.
