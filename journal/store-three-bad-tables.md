# A bad table in each of three replicas is not repaired

**Found by** the developer who fixed [three bad blocks](record-K11-three-bad-blocks.md).

**How it showed.** With one bit flipped in a table file of each replica, the shard served its 10 checkouts, and no replica was repaired.

**Cause.** Only the journal's blocks are mended from other copies. RocksDB's files differ between replicas.

**Still open.** Rebuilding them has not been tried. `harness/finds/store-three-bad-tables/run` shows it.
