# Three leads in the adapters and nginx

**Found by** reading the code. Each was reproduced before anything was changed.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A gRPC call that an interceptor started in another call's `Context` got that call's deadline: 10 minutes for its own 30 s. | `QueueTimer` trusted the context before the headers. | The headers come first, and the other call's context is forked. | `GrpcGuardTest.aCallThatIsStartedInAnothersContextKeepsItsOwnTime` |
| `cancel(true)` on a future derived from `sendAsync` left the call running, with its place in the limit. | The JDK's derived futures cancel the call, and ours were plain ones. | `CallFuture` does as the JDK's. | `GuardedHttpClientTest.cancellingADerivedFutureEndsTheCall` |

**nginx's connections.** With Debian's `worker_connections 768` and one worker, 1,000 requests waited 4 s at stand-ins for gateways. 508 got 503 and 109 lost their connection. With 2,256 all were answered.
The setting belongs in nginx's `events` block, which a file in its `http` block cannot reach. The tests set 4,096, and the manual did not mention it. The manual and the file now say how to size it.

## The fork ran a queued call as another user

**Found by** a model-run outside test, before any release had the fork: `harness/finds/clients-grpc-queued-call-runs-as-another`.

**How it showed.** An interceptor started Bob's call where Alice's ended. Bob's handler read Alice as its user, 5 of 5 times, and never heard of its own cancellation.
With `--late`, a stream that had expired in the queue started with Alice's deadline.

**Cause.** A fork keeps its values, and the guard attached it around every later event. `ErrandScope` also pinned the starting context whenever it had to add a deadline.
It did that before the fork too, for `Deadline-Ms`, so undoing the fork would not have been enough.

**Fix.** The fork lasts only while the call starts. Each event's context derives from the one that the event came in. A stream that is already cancelled is closed unstarted.
What a stream's handler does as it opens still sees the values of the context that the interceptor started it in, as it does unguarded.

**Test.** `QueuedCallTest`, whose five cases failed before. The script holds, also with `--late`.

**Cost.** Where the guard adds the deadline, an event that comes in a new context sets one more timer.
