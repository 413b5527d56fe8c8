# Behind the shipped HAProxy, paid checkouts were told `refused`

**Found by** a model-run outside test of the clients, and a model-run comparison with HAProxy's manual.

**How it showed.** A gateway died during a stall. HAProxy reset its streams with `REFUSED_STREAM`, or hung up on a kept HTTP/1.1 connection. curl then sent a copy unasked, and printed the other gateway's `refused`. Five of twelve were paid.

**Cause.** The file assumed that a dead gateway yields a 502. HAProxy gives that only to a connection's first request. [An earlier fix](clients-haproxy-hidden-resend.md) had mended only the Java client.

**Fix.** A stick table counts each write's copies and their refusals. `refused` stands only if the two are equal, and otherwise becomes `unknown`.

| Other option | Why not |
|---|---|
| Turn every refusal whose cause can change into `unknown`, as for browsers | It needs no state, and holds for any number of HAProxies. But every 401, 404, 429 and 503 would leave a key in doubt. |
| A new connection to the gateway for each request | A TLS handshake for each checkout |

**Cost.** An entry for each write of the last 40 s. Several HAProxies must share the table, and one that crashes forgets it.

**Tests.** `HaproxyRulesTest.aCopyThatCurlSendsByItselfIsNotCalledRefused`, in both protocols, and `aRefusalStandsWhileEveryCopyOfThatCallersWriteWasRefused`.
