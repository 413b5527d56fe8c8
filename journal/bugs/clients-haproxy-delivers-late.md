# HAProxy delivered checkouts long after their deadlines

**Found by** a model-run comparison with HAProxy's manual.

**How it showed.** With all gateways cut off, 20 checkouts with deadlines of 2 s waited for a connection, and were paid when the cut ended.

**Cause.** The last-resort backend waited 32 s to connect, for the sake of a frozen gateway's TLS handshake. The same hole was in kept connections, whose bytes the kernel resends for minutes.

**Fix.** `tcp-ut 500ms` gives up whatever the gateway's machine does not acknowledge, a SYN included. The long wait is now only in the recipe for TLS, where it covers just the handshake, which the gateway counts.

**What failed.** `tcp-ut` in `default-server`: `strace` showed that HAProxy 2.6.12 never sets it from there. `option abortonclose` had failed in the first report.

**Also mended.** The recipe for TLS checked no name, so a node's certificate could receive tokens. And HAProxy's buffer was smaller than the largest head that the API allows. `http-error status 400` did not give its own refusals an `Outcome`: the parser takes only an `errorfile`, which would be a second file at a fixed path. So a head over 31 KiB still gets a bare 400.

**Tests.** `HaproxyRulesTest`: `aRequestThatNoMachineTakesIsGivenUpAndNotKeptForLater`, `withTlsOnlyAGatewaysCertificateGetsRequests` and `aHeadThatIsTooLargeIsLeftToTheGateway`.
