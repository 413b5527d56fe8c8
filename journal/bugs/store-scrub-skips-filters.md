# The scrub did not check a table's filter

**Seen.** A flipped bit in a Bloom filter went unnoticed for 40 s, in which the scrub read the file several times. Snapshots and backups used the same check.

**Cause.** `verifyChecksum` skips filter partitions.

**Fix.** `TableCheck` tells the reader of the filter. It then reads every partition as it opens, with checksums.

**A second gap.** The test flips a bit in every byte of a table, and found one that still passed: the `global_seqno` property of a flushed table, which RocksDB leaves out of the checksum on purpose. By its source, a wrong value keeps the database from opening, so a backup with one could not be restored. It is always written as zero here, and is now checked for that.

**Test.** `StateFilesTest.aFlippedBitIsFoundAnywhereInATable`.
