# An Ed25519 certificate fails under TLS 1.2

**Found by** a model-run outside test of certificates. It is open.

**How it showed.** A gateway took up a chain with an Ed25519 key. Every TLS 1.2 handshake then ended in `internal_error`, and `status` said nothing. TLS 1.3 worked.

**Cause,** by reading. Under TLS 1.2, Netty 4.2.21's `OpenSslKeyMaterialManager` looks for a key by the cipher suite, so only for RSA and EC. A renewal's trial handshake uses 1.3.

**Options, neither tried.** Refusing the certificate would stop the renewals of those who serve only 1.3 with one. A key manager of our own could offer the key as an EC one, but changes how every handshake gets its key.

**Test.** `CertificateWatchTest.anEd25519KeyStillFailsUnderTls12`, expected to fail. `aGatewayShakesHands` has the cases that work.
