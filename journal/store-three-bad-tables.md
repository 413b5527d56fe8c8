# A bad table in each of three replicas is not repaired

**Found by** the developer who fixed [three bad blocks](record-K11-three-bad-blocks.md).

**How it showed.** With one bit flipped in a table file of each replica, the shard served its 10 checkouts, and no replica was repaired.

**Cause.** Only the journal's blocks are mended from other copies. RocksDB's files differ between replicas.

**Still open.** Rebuilding them has not been tried. `harness/finds/store-three-bad-tables/run` shows it.

**A way that was considered, and not built.** A slot's keys do not depend on other slots', so a damaged slot of a snapshot could be taken from the receiver's own state. Both must then stand at the same entry and have equal journals,
since replicas may lay the same payment out differently ([growth](growth.md)). That needs a way to hold a replica at the snapshot's entry, and a rewrite of the whole table. It would still leave bad runs, and the shard's own slot.
Replaying the log from its start would satisfy the script, but helps only a shard that has written under 256 MiB.
