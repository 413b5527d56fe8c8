# One failed sync made a replica discard its log and state

**Found.** A model-run outside test failed one `fdatasync` of RocksDB's MANIFEST on each of three replicas. Each ended 30 s later, and at its next start moved its state
and its sound log to `damaged/`. No acknowledged checkout could be read.

**Cause.** Three things together. The first is confirmed in the source of RocksDB 11.8.1.

- After any failure, `ExternalSstFileIngestionJob::Cleanup` deletes its link to the new table, though the MANIFEST's record may be written. A merge's output is kept in that case.
- RocksDB then takes no table until it is opened again, and our retries wrote over the only other link.
- A start treated any damage of the state as the loss of the whole disk.

**Fix.**

- The table stays as `flush.partial` until RocksDB has been opened again. If the MANIFEST lists a table that is missing, the open links that file in its place. RocksDB compares the table's unique id, so it cannot stand in for another.
- The flusher opens RocksDB again in the same process, first for reading only, so reads go on if the disk still fails. No failed flush ends the process.
- A state that does not open stays where it is, and the log and the vote go on until a peer's state replaces it. So does a state that is older than the log's beginning, which used to drop the log.
- A bad frame in the log is passed over at a start if the state holds its entries.
- `setAside` deletes nothing; it used to delete the newer of two copies. If the rebuild has got nothing by the next start, the data is taken back and tried again.
- A start writes the log's last frame again before it syncs it, since pages whose sync failed may be cached as clean. This one is from reading the code, and has no test.

**Tests.** `FailingDiskTest` fails each of a flush's syncs in turn, under strace. It, `DatabaseTest.aListedTable…`, `FileLogDamageTest.damageAmongEntries…` and
`DataFolderTest.settingDataAsideAgain…` were seen to fail on the old code. `DamagedFolderTest.damageThatAllThree…` and `DataFolderTest.dataThatWasSetAside…` were not run on it.

**The other calls.** A preloaded library failed 2% to 100% of one kind of call with EIO, on all three replicas at once, for 22 or 28 s at a time under load. Some rounds also killed one or all
replicas, or spoilt a journal. Whatever ended was started again.

| Calls | Rounds | Failures injected | Acknowledged checkouts | Lost |
|---|--:|--:|--:|--:|
| Syncs; rename, link, unlink, mkdir, rmdir, truncate; writes | 12 | 1,148; 24; 2,149 | 36,084 | 0 |
| Reads; opens | 10 | 549; 329 | 66,523 | 0 |
| Renames and the like, with a snapshot in nearly every round | 10 | 304 | 33,784 | 0 |
| Syncs; opens, likewise | 10 | 1,235; 65 | 31,126 | 0 |

Processes ended only while they were starting. All three were ready within 14 s of each round's end.
In one round, passing read errors made a start set a sound folder aside, which led to taking it back: with the last block of all three logs unreadable for one start,
all three set their data aside, and after a restart 300 of 300 checkouts were there.

**Not used.** RocksDB's `best_efforts_recovery` goes back to whichever version has all its files, however old that is.

**Cost.** Opening RocksDB again holds up the apply thread, at most every 5 s. It ends the filling of caches and of the table's filter, if that was still under way, until the next start.
The missing table's name is read from RocksDB's error text, which the tests pin. A start still exits if the disk fails a write.
