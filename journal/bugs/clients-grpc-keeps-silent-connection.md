# A guarded gRPC channel stayed on a silent connection

**Found by** a model-run test of a lead from [the same bug over HTTP](public-guarded-client-keeps-dead-connection.md).

**How it showed.** After one connection's packets were dropped, no call to a healthy peer was answered in the 45 s that were watched.

**Cause.** gRPC's keep-alive is off by default, so only the kernel's limit on retransmissions ends such a connection.

**Fix.** `GrpcGuard.channel` turns keep-alive on, with the 5 minutes that a stock server permits. What counts is that gRPC then sets `TCP_USER_TIMEOUT`. Calls were answered again after 20.5 and 20.7 s, and after 20 s in an outside test at 200 calls a second.
An application's own time must stand, and no builder has a getter, so the guard reads the builder's field. Where it cannot, it changes nothing.

**Rejected.** With pings every 10 s, a stock server hangs up on a long quiet call. An interceptor cannot reach its channel's `enterIdle`. A second channel, as over HTTP, would outlive the first one's `shutdown`.

**Test.** `KeepAliveTest`, and [the script](../../harness/finds/clients-grpc-keeps-silent-connection/run). Both failed before. A call that a stock server left quiet for 16 minutes was still answered.

**Cost.** A long cut now ends the calls and streams that might have outlasted it: one of 17 s did, since TCP next tried after the 20 s, and one of 12 s did not. So did a pause of the server for 30 s under large messages, which filled its receive window. Without epoll, or behind a proxy that still acknowledges, only the ping finds the silence; that was not run.
