# A journal position had 44 bits and no guard

**Found.** From reading the code. Beyond 16 TiB in one shard, `IndexBlock.put` would have spilled a position into its hash, so a paid key might not have been found.

**Fix.** It refuses. The flush then fails with that reason, and the shard stops taking writes as on a full disk. At the 95 bytes a checkout of one test, that is some 185 billion in one shard. Wider positions would need a new format.

**Test.** `StateFilesTest.anIndexRefusesAPositionThatItCannotHold`, seen to fail on the old code. No journal of that size was made.
