# The environment could move a bucket, and one conflict ended a first start for good

**Found by** a model-run comparison with the documents of S3 and its library.

**How it showed.** With only a region, the client took `AWS_ENDPOINT_URL`. A bucket that answered 409 once made a new cluster's `run` exit 2, which systemd does not restart.

**Cause.** The library reads that variable unless it is told not to, and does not repeat a conditional write after a conflict. Founding reported any failure of the archive as a mistake of the input.

**Fix.** The library ignores configured endpoints. A write is tried four times after a conflict. A failure of the archive at founding exits 1.

**Cost.** Whoever relied on the variable must give `endpoint`.

**Test.** `FaultyBucketTest`, `FoundingPermitTest`. The first checks only the library's switch for the variable, since no test opens a bucket without an endpoint.
