# A stopping gateway lost the last answer of HTTP/2 over TLS

**Found by** a model-run outside test, and by the test for [a half-close over TLS](api-tls-half-close-loses-answer.md). It came in with [`Linger`](edge-stopping-gateway-resets-slow-http2.md), after 0.4.0, whose test and script use clear text.

**How it showed.** In three stops with SIGTERM, 19, 17 and 15 of 20 connections ended without their last answer, and most of those checkouts were paid.

**Cause.** HTTP/2 writes its last frames and begins to close just before the turn's flush. `SslHandler.closeOutbound` closes the engine first and flushes afterwards, which discards them.

**Fix.** `Linger` flushes before it closes TLS.

**Test.** `LingerTest.theLastAnswerOverTlsLeavesBeforeTheAlert` failed before, as did the HTTP/2 cases of `TlsHalfCloseTest`. The script now loses no answer in three stops, nor with `--control`.

**Cost.** The last frames and the alert leave in two writes.
