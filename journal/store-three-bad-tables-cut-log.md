# Three bad tables are not repaired once the logs have been cut

**Found by** the developer who fixed [the case of a whole log](store-three-bad-tables.md).

**How it shows.** With the first segment of each log gone and one bit flipped in a table of each replica, the shard serves its 10 checkouts, and no replica is repaired. With one replica spared, all are.

**Cause.** The table's rows are in no other file, and replicas lay them out differently.

**Still open.** Nothing was built. From the code:

- A bad block cannot be filled with a peer's rows of the same range. A feed's chunks end where each replica happened to flush, so a mixture would have gaps.
- A whole slot could be taken from a peer, and the shard's own slot feed by feed. Both states must stand at the same entry, for which `Replay` could advance a checkpoint of the replica's own. Their journals must be equal, since a payment may be in one's journal and the other's table.
- That needs a rewrite of the whole table, and leaves bad runs, and a slot that is bad everywhere. The result would replace all three copies, so a mistake in it would lose data where the shard now only stays damaged.

**Test.** `harness/finds/store-three-bad-tables-cut-log/run`.
