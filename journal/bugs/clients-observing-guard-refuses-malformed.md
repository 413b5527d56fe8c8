# A guard that only observes refused malformed headers

**Found by** a model-run review.

**How it showed.** `Attempt: soon` got 400 from the servlet filter, and `INVALID_ARGUMENT` from the gRPC guard. The manual says that an observer lets every call in.

**Cause.** The adapters read the fields before they asked the door.

**Fix.** `Door.read` reads them. An observer takes such a call for one without fields.

**Test.** `ObservingTest` and `GrpcGuardTest.aGuardThatOnlyObservesLetsMalformedMetadataIn`, which failed before.

**Cost.** The observer's metrics do not count these among the calls that it would have refused.
