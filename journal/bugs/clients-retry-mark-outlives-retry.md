# A stream that opened on a retry stayed a retry

**Found.** A model-run outside test opened a gRPC stream on its second attempt. Long afterwards, with both services idle, nearly all its calls below were refused.

**Cause.** The errand marked every call as a retry for as long as the stream lived, and the service below allows only a share of those.

**Fix.** The marks end at the stream's first reply, after which gRPC never retries, or at a message that comes over 1 s after the opening.

**Test.** `GrpcGuardTest.aStreamThatOpenedOnARetryMarksNothingAfterItsFirstReply`. Seen to fail on the old code.

**Cost.** A caller that reopens a stream by itself and sends old work again is counted as new from the first reply on.
