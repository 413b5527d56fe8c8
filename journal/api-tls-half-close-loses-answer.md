# Over TLS, a caller who closes its half gets no answer

**Found by** an independent tester. Release 0.4.0 has it too.

**How it showed.** A caller sent a checkout over TLS 1.3, then `close_notify`, and read. All 20 were applied and none was answered. Closing only TCP's half is answered. The key can be sent again or closed, so no money is in doubt for long.

**Cause.** Netty's engine for BoringSSL closes both directions when it reads `close_notify` (`closeAll` in `ReferenceCountedOpenSslEngine.unwrap`), as TLS 1.2 asks.

**Still open.** No change was tried. The alert cannot be held back from the engine, since in TLS 1.3 it looks like any other record. The JDK's engine can close one half, but its
handshakes [broke the promises of time](tls-engine.md). `harness/finds/api-tls-half-close-loses-answer/run` shows the bug.
