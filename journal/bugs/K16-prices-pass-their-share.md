# A pricing node's prices passed their fifth of the heap after a growth

**Found by** reading the code.

**Cause.** `Catalog.addShelves` gave each new shard its share, and left the old ones theirs. Growing from one group to ten, one at a time, allowed 59% of the heap.

**Fix.** All shares are set again whenever shards are added. A table that is too large is rebuilt smaller, and drops what does not fit.

**Test.** `CatalogTest.aShardThatIsAddedGetsItsShareOfTheMemoryFromTheOthers`.

**Cost.** Where the catalog fills its share, more prices are read from the store until the moved merchants' have been pushed out.
