# Over TLS, a caller who closed its half got no answer

**Found by** a model-run outside test. Release 0.4.0 has it too.

**How it showed.** A caller sent a checkout over TLS 1.3, then `close_notify`, and read. All 20 were applied and none was answered. Closing only TCP's half was answered.

**Cause.** Netty's engine for BoringSSL closes both directions when it reads `close_notify` (`closeAll` in `ReferenceCountedOpenSslEngine.unwrap`), as TLS 1.2 asks. BoringSSL itself can still write.

**Fix.** The engine calls `closeAll` only while its private flag `receivedShutdown` is clear. `TlsHalfClose` sets the flag at the start, asks BoringSSL after each read whether the alert has come, and then treats it as a FIN. It
does so for TLS 1.2 as well, since one read can hold the end of the handshake, a request and the alert.

**Test.** `TlsHalfCloseTest`: six of its eight cases failed before. The script now gets 20 answers of 20, also with `--control` and `--fin`.

**Cost.** One native call for each read, and reliance on a private field of Netty. If a later Netty renames it, every test of TLS at the gateway fails.

**Not chosen.** Holding the alert back from the engine: in TLS 1.3 only its length sets it apart, and callers may pad it. The JDK's engine can close one half, but its handshakes [broke the promises of time](../tls-engine.md).

**A second bug.** With this fix the test's HTTP/2 cases still failed: see [edge-stopping-tls-gateway-drops-last-answers](edge-stopping-tls-gateway-drops-last-answers.md).
