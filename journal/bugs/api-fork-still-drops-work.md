# `Context.fork()` kept the deadline in three cases

**Found by** a model-run outside test.

**How it showed.** Forked work was cut off after the caller was told OK if it called over HTTP, or if the fork was made in a carried task or an HTTP callback: 30 of 30 calls.

**Cause.** Only the gRPC client knew of forks, and only on the handler's thread. Everything else read the thread's errand.

**Fix.** An errand has a `Reach`, which `Errand.current()` asks, so all clients and `Errand.carry` agree. gRPC's remembers the context in which the thread took the errand up.

gRPC shows a fork only by the deadline that it drops, and a carried task's context has none. Giving it one was considered: a real one keeps a timer for each call, and one that never fires makes gRPC omit its own.

**Test.** `GrpcGuardTest.aForkIsOnNoErrandWhereverItIsMade`, which failed before. The script now loses 0 of 40.

**Cost.** In a carried task or an HTTP callback, any new context without the call's deadline counts as a fork, also one from `withValue`.
