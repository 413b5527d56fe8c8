# A disk without inodes ended its replica

**Found.** A model-run outside test used up the inodes of two disks for 55 s. Both replicas exited, and the shard stayed down.

**Cause.** `Flusher.retry` gave up after 30 s unless few bytes were free. It did so because only a restart could open RocksDB again.

**Fix.** The flusher [opens RocksDB again itself](store-failed-sync-discards-replica.md), and tries for as long as it takes, whatever the error.

**Test.** `harness/finds/core-out-of-inodes-ends-replicas`, which the tester saw fail. A unit test would have to wait out the same 30 s.

**Cost.** A replica whose disk fails for good stays up with `disk_failing`, where it used to exit.
