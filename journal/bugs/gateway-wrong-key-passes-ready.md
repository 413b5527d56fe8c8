# A gateway whose certificate did not fit its key was ready

**How it showed.** A renewed chain was put beside the old key, and the gateway restarted. `/readyz` passed, and every handshake failed. A rolling restart would have taken out all gateways.

**Cause.** Netty pairs key and certificate only in a handshake. `up` checked the cluster's own pairs, but not a `gateway_certificate`, and `start` and `run` checked none.

**Fix.** Each node checks the pairs that it uses before it opens a port (`CertificateWatch`), and otherwise ends with both files' names. `up` shares that code.

**Tests.** `CertificateWatchTest`, with RSA, EC and Ed25519 keys, and `TlsTest.aUsersOwnCertificateIsServedButOnlyWithItsKey`.

**What the first fix broke.** It read the files with Bouncy Castle, while Netty loads them. A model-run outside test's files with a byte order mark, or with DH parameters, had served and now stopped the gateway. The check uses Netty's own reader, so the two cannot differ (`CertificateWatchTest`).
