# An invalid `traceparent` was continued

**Found by** a model-run outside test of the public interfaces.

**How it showed.** A header with capitals, or with a parent id of zeros, kept its trace id. Services that follow the W3C standard begin a new trace there, so one request was split over two.

**Cause.** The digits were read in either case, and a parent of 0 was taken for "not sampled".

**Fix.** Both are malformed, so the gateway makes a new trace.

**Test.** `TraceParentTest`.
