# A growth copies twice, and frees nothing

**Found by** the authors of [growth](../growth.md).

**How it showed.** A copy starts again at each change of the source's leader. The source frees no disk. Moved keys of edits never expire.

**Cause.** A copy's progress is only in the leader's memory, and the source's files are never rewritten.

**Still open.** Moved keys [now expire](K15-moved-keys-never-expire.md). No fix was tried for the other two. A new leader cannot go on with the old one's copy, because replicas lay the same data out differently ([growth](../growth.md)).
Freeing the source's disk means rewriting its journal, whose positions are stored in every index and in every later event.

Deleting only the table's rows of the moved slots was considered, and dropped unbuilt as unsafe. The source's old copy is what `accept-loss` carries over again when a target has
[gone back to before the move](record-K8-rolled-back-target-strands-slots.md), however much later that is. Without it those accounts would be lost whole, where now they lose only what came after the move.
The source cannot know that no older copy of the target will come back, so there is no moment at which deleting is safe. It would take a command in which the operator gives that up.

**Test.** [The script](../../harness/finds/load-K15-growth-wastes-work/run) moves 400,000 prices twice, and kills the source's leader halfway through the second
move. It counts shipments, and weighs the source 5 s after the first move.

**Runs.** One run on 4 cores: 449 shipments, and 698 with the kill. The source went from 47 to 48 MiB. The control was not run.
