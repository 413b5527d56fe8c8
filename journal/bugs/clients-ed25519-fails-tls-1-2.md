# An Ed25519 certificate failed under TLS 1.2

**Found by** a model-run outside test of certificates.

**How it showed.** A gateway took up a chain with an Ed25519 key. Every TLS 1.2 handshake then ended in `internal_error`, and `status` said nothing. TLS 1.3 worked.

**Cause.** Under TLS 1.2, Netty 4.2.21's `OpenSslKeyMaterialManager` looks for a key by the cipher suite, so only for RSA and EC. A renewal's trial handshake uses 1.3.

**Fix.** `EdwardsKey` also offers the key when asked for an EC one. Other kinds of key are served as before. A real gateway then answered 20 of 20 calls of curl under each version, at its start and after a renewal.

**Rejected.** Refusing the certificate would stop the renewals of those who serve only 1.3 with one.

**Test.** `CertificateWatchTest.aGatewayShakesHands`, whose case with Ed25519 and TLS 1.2 failed before.

**Cost.** Netty does not cache what a key manager of ours gives, so it encodes an Ed25519 chain for each handshake. That was not measured. Netty's own client on BoringSSL fails with such a key, as it did before.
