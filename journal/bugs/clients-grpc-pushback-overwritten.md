# The gRPC guard replaced a handler's "do not retry"

**Found.** A model-run outside test set a pushback of -1 on the trailers of a refusal from below. The guard booked a retry, and 20 of 400 orders were charged
twice.

**Cause.** The handler was given the inner guard's pushback, so the outer guard could not tell whose it was.

**Fix.** A guarded channel removes a guard's pushback and ticket before the application sees the trailers. Any pushback at the server is then the handler's, and
stands: also under another status, and on an exception that is thrown.

**Test.** `GrpcGuardTest.aHandlersPushbackOnTheTrailersOfARefusalFromBelowStands`. Seen to fail on the old code.

**Cost.** An inner guard's -1 that is passed on from an unguarded channel stands too, so that call is not retried.
