# Nothing kept a second process out of some data folders

**Cause.** The store relied on RocksDB's lock. That is not taken when the database opens only for reading, as on a full disk, nor when a damaged state does not open, and the log was open all the same. The link port stops a second process only if it has the same address and network.

**Fix.** A store node takes `flock` on its data folder before it changes anything. A lock file was not chosen: a full disk may have no room for one, and it would change a folder that turns out to be another's.

**Test.** `StoreFilesTest` holds the lock and starts a node, which exits. Two replicas writing one log were not shown.
