# The gRPC guard passed on a message that gRPC had closed

**Found by** a model-run outside test. It came with [the fix for refused calls that ran](clients-grpc-refused-but-ran.md); release 0.4.0 does not have it.

**How it showed.** Every call to a service under `ServerInterceptors.useInputStreamMessages` ended `UNKNOWN`.

**Cause.** The guard held the message until the half-close. gRPC closes a message's stream when `onMessage` returns.

**Fix.** The call is judged when its message comes, and nothing is held. Copying the message was rejected: it would mend only those that are themselves an `InputStream`.

That alone would have had two faults. A caller who holds back the half-close would keep a place, so such a call leaves the limit after 50 ms. And if an interceptor failed over the message, the half-close would start the handler of a call that had ended, so it is not passed on.

**Test.** `GrpcGuardTest.aMessageReachesItsHandlerBeforeGrpcClosesIt`, which failed before, and the script. Its first version passed without the fix, since a `ByteArrayInputStream` can be read after it is closed.
`noHandlerStartsOnceTheCallHasFailedOverItsMessage` failed on the fix's first version. `aCallerWhoHoldsBackTheEndOfItsRequestKeepsNoPlace` covers the other fault.

**Cost.** A timer for each call. A call whose half-close comes late is not judged again, and runs outside the limit, as a stream does.
