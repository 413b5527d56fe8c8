# Over HTTP/2, nginx answered a large body with an HTML 500

**Found by** a model-run outside test of the connectors.

**How it showed.** With `http2` on the `listen` line, a body of 2 MB got an HTML 500 in place of 413 `body_too_large`.

**Cause.** Over HTTP/2, nginx 1.22 applies `client_max_body_size` again in the error page's location, which led to itself until nginx saw a cycle.

**Fix.** That location has no limit. It reads no body. The other error locations are reached only by requests that have passed the limit.

**Test.** `BalancerRulesTest.aBodyThatIsTooLargeGetsItsProblemOverHttp2Too`. It sends only the headers. Its first version used curl, which lost the answer to the reset of the stream in 1,187 of 3,000 runs on a busy machine.

**Cost.** None.
