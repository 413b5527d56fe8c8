# HAProxy with an HTTP/2 backend answers `Upgrade: h2c` with 502

**Found by** a model-run outside test.

**How it shows.** Behind HAProxy 2.6 in clear text, with `proto h2` on its servers, the Java client's reads get 502, on Java 17 and 25. So does `curl --http2`. Checkouts pass.

**Cause.** HAProxy acts on the caller's `Upgrade`, which is meant for one hop and has no meaning on an HTTP/2 backend. All calls pass if it deletes `Upgrade` and `Connection`, or has an HTTP/1.1 backend.

**No change to the code.** The 502 is HAProxy's own. The JDK has no other way into HTTP/2 in clear text, so a client without the header would need a connection for each call. [Deployment](../../docs/deployment.md#balancers) has the rule.
