# The adapters' threads kept one caller's thread-locals

**Found by** reading, after a model-run outside test had found the same fault in the Java client.

**How it showed.** In a unit test, a thread of the adapter saw the `InheritableThreadLocal` of the caller that caused it. Those threads run every caller's callbacks after a deadline or a refusal, so a fallback could run as another user.

**Cause.** `new Thread(task, name)` inherits, and the pools are shared by the process.

**Fix.** The threads of the HTTP and gRPC adapters inherit no thread-locals. They keep the context class loader, which newer JDKs would drop with them.

**Test.** `OwnThreadsTest`, which failed before.

**Cost.** A callback on these threads no longer sees an inheritable value that the whole process shares.
