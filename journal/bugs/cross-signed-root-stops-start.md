# An expired cross-signature of the issuing root stops a start

**Found by** a model-run outside test of the latest fixes.

**How it showed.** A root had signed the gateway's certificate itself. The chain held that root, cross-signed by an older one and expired. No gateway started, though callers who have the root accept the chain.

**Cause.** [The check for an expired intermediate](ops-expired-intermediate-starts.md) knows only self-signed roots.

**Fix.** An expired issuer stops no start if the JVM's trust store has a valid root with its name and key. That store has the public roots, and `-Djavax.net.ssl.trustStore` adds a private one.

**What no rule can do.** A cross-signed root has the same form as an intermediate: the holder of an intermediate's key can make it one by signing a root, and no byte of the file changes. So without the root, a rule that starts with the one starts with the other.
There the refusal stays, and names the way out. The older bug was worse: gateways were ready while no caller could connect, so a rolling restart went through all of them.

**What failed.** Accepting a root that follows its cross-signature in the same file. The TLS library does not load such a chain.

**Test.** `CertificateWatchTest.anExpiredCrossSignatureOfTheIssuingRootStopsAStartOnlyIfTheRootIsUnknown`.
