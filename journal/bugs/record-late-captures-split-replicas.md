# Replicas decided one late capture differently

**Found by** a model-run outside test of 0.6.0, which checked a record of its clients' requests.

**How it showed.** History was archived, a group was being added, and merchants captured holds that had just expired. Each follower was paused once. All three replicas then had other histories, all were `disputed`, and the shard stayed down. With no fault at all, a fifth of those captures got 503 `order_not_settled`.

**Cause.** A leader leaves out a sale that is only in the archive, if the hold's row is in its last flush. If the hold had ended since, `Holds.ifHeld` went by whether the order's entries were in memory. A replica keeps a sealed segment there until its own history can search it, so one that was catching up had more than its leader. It settled the key, and the leader refused it.

**Fix.**

- While an entry is applied, `Past` reads only the segments that every replica has: those from the latest search of any earlier entry. That is just what a leader of 0.6.0 had in memory, so its log now replays everywhere to the answers that it gave. No format is needed.
- A leader that leaves a sale out logs a stand-in for it. The capture is then declined as `hold_ended`, also by followers of 0.6.0.
- From format 8, a command without an epoch or an opening credit does not inherit them from an earlier entry, which a replica forgot when it started. Only a restored hold whose fee found no room could reach that. It was found by reading.

**The other reads.** Those of rows, accounts, reservations, fees' sums, feeds, links and slots' scans were read one by one. Each has a cache or a layout of its own on every replica, and none lets it decide anything.

**The single byte.** One replayed segment had differed from the archive's in one byte and its checksum, with no extra key. A block's frame has its number within its slot. So a key that adds a block to a slot on one replica changes one byte in each later block of that slot. That fits, but those files were not kept, so it is an inference. The test below compares every segment's bytes, and has found no second cause.

**Tests.** `ReplayTest` applies the logs of two shards, with every kind of request and a move, on replicas that differ in pace, memory, flushes, archive and restarts. It compares each answer, segment and digest, also for logs as 0.6.0 wrote them. Before the fix it failed at entry 337. The outside script then passed, and all 1,501 late captures got `hold_ended`.

**Cost.** Four bytes of log for such a capture.

**What lost.** Reading only from the command's own search is deterministic too. But it sees less than the leader of 0.6.0 did, so an old log would have lost declines that were acknowledged. A new field in place of the stand-in would have left old followers to differ during an upgrade.

[Disputes](../disputes.md) has the way back for a shard that this has stopped. On real processes, a shard that 0.6.0 had left with three disputed replicas was started with this build. Its first scan found the difference, the followers had new states 5 s later, and all 1,531 acknowledged checkouts were there.
