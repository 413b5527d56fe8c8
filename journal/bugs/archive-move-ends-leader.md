# A new place for an S3 archive ended a group's leader

**Found by** a model-run outside test of the core.

**How it showed.** The bucket was slow or silent, and `apply` named another endpoint. The leader's process ended with "Connection pool shut down" on its thread `marks`. That test also saw one replica end so during a drain.

**Cause.** A replica closes its S3 client while other threads use it, and the client then throws `IllegalStateException` or `RejectedExecutionException`. `S3Store` turned only the library's own exceptions into `IOException`, which is all that the thread `marks` expects.

**Fix.** `S3Store` turns every failure of a call into an `IOException`, except a bad argument. So every caller takes it for an archive that is down, and tries again.

**Cost.** None.

**Test.** `S3StoreTest.aClosedStoreFailsAsOneThatIsDown`, and the script of this name.
