# Waiters whose slots have moved expire while later checkouts are paid

**Found by** a model-run outside test of the core.

**How it showed.** The ledger stalled for 9 s while a store group was being removed, at 300 checkouts a second. 289 checkouts of the leaving group waited out their 21 s and failed. Most were sent after the stall.

**Cause.** A queue drains mainly because each first attempt for its path sends the oldest waiter in its place. As slots move, those first attempts go to another path, and the old queue is left with its turn at the spare.
Growth has the same fault: after a move from one shard to four, 16,203 of 50,000 simulated callers failed or waited over 9.5 s. After a removal it was 5,147.

**Fix.** When a waiter leaves a queue, the queue notes which shard now has its slot (`Path.heirs`). A first attempt for such a shard then goes behind that queue's oldest too, while both paths are open.

| Rejected on paper | Why |
|---|---|
| Any first attempt pays for the oldest of any path | One shard's stall would make the callers of all the others wait. |
| Move the waiters to their new path | Each step of a move would read a whole queue, and merge it by age. |

**Cost.** Until the old queue is empty, patient callers of a shard that took its slots wait as long as its own. A first attempt looks at each path that has a queue.

**Tests.** Two cases of `WaitingTest`, which gave the counts above without the fix, and [the script](../../harness/finds/core-removed-group-strands-waiters/run).
