# Three leads in the adapters and nginx

**Found by** reading the code. Each was reproduced before anything was changed.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A gRPC call that an interceptor started in another call's `Context` got that call's deadline: 10 minutes for its own 30 s. | `QueueTimer` trusted the context before the headers. | The headers come first, and the other call's context is forked. | `GrpcGuardTest.aCallThatIsStartedInAnothersContextKeepsItsOwnTime` |
| `cancel(true)` on a future derived from `sendAsync` left the call running, with its place in the limit. | The JDK's derived futures cancel the call, and ours were plain ones. | `CallFuture` does as the JDK's. | `GuardedHttpClientTest.cancellingADerivedFutureEndsTheCall` |

**nginx's connections.** With Debian's `worker_connections 768` and one worker, 1,000 requests waited 4 s at stand-ins for gateways. 508 got 503 and 109 lost their connection. With 2,256 all were answered.
The setting belongs in nginx's `events` block, which a file in its `http` block cannot reach. The tests set 4,096, and the manual did not mention it. The manual and the file now say how to size it.
