# A dead shard's closes took the other shards' spare

**Found by** a model-run outside test.

**How it showed.** While 200 callers kept trying to close keys on a frozen group, 62 of 107 checkouts that met another group's 2 s stall were never done. 0.4.0 lost none.

**Cause.** An urgent close needs no slot, and was paid for as a booked retry, even if its route then refused it.

**Fix.** A repeated close that its route refuses pays nothing. While its shard's path is closed, one that is sent gets only what booked retries leave.

**Test.** `DeadShardTest`: 35 of 100 finished before, and all after. The script loses 0 of 104.

**Cost.** Closes regain their priority only with that shard's first answer.
