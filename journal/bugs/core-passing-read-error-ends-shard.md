# A passing read error stopped a shard whose files were whole

**Found.** A model-run outside test failed the reads of one journal file for 15 s on all three replicas. Each called its state damaged, and the shard stayed down until a restart.

**Cause.** A damaged state was not used again, and only a sound peer's could replace it.

**Fix.** That of [three bad blocks](record-K11-three-bad-blocks.md): damaged replicas serve on and send snapshots. A snapshot that passes its checks repairs its receiver, whatever its sender believes.

**Test.** `RepairTest.aReadThatFailsOnceInTheSameEntryEverywhereCostsOnlyTime`, seen to fail on the old code.

**Cost.** A passing error still makes each replica copy a whole state, for which it needs the room.
