# Behind a forward proxy, the client stayed with a dead gateway

**Found by** a model-run outside test of the Java client.

**How it showed.** Through squid or tinyproxy in clear text, with one gateway of three killed, 38% of checkouts ended `UNKNOWN` for all of the next 40 s.

**Cause.** The proxy answers a failed dial with its own error page. Only a gateway's problem codes made the client try another gateway.

**Fix.** A 5xx that is not the API's JSON counts as `unavailable` for that purpose.

**Test.** `TallowpayClientTest.afterTwoErrorPagesOfAProxyAnotherGatewayIsTried`, which failed before.

**What remains.** A client loses at least two calls before it moves, and again whenever a draw takes it to the dead gateway.
