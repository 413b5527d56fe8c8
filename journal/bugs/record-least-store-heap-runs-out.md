# Long baskets ended a store with the least heap

**Found by** a model-run outside test. With heaps of 96 MiB, an archive and baskets of 100 long lines, two replicas of a group ran out of memory after 1,968 and 2,737 orders. There was no fault.

**Causes.** Three things were bounded in items, and not in bytes.

| What | Held | Now |
|---|---|---|
| A page of events | 500 entries of 13 KB, to return ten. The cache counted 2 KiB for each. | A read stops at 160 KiB, from either end. Downloads that it would not reach are skipped, and the cache is charged what came. |
| An upload, its check, a tidying, a mend | A segment of 16 MiB, two or three times over | Streams, with one block in memory. The SHA-256 is checked in place of the stream's end, so a file that goes bad meanwhile makes no object. |
| Open reservations | 100,000 of any length. This one was found by reading. | The leader logs an eighth of its heap as the room for them. Replicas must decide alike, so none may go by its own. |

**Rejected on paper.** Ending a page after so many blocks is simpler. But a shopper has one entry in a block, so its pages would shrink, and their length would depend on when segments were sealed.

**After.** The same load ran to its end of 10,000 orders, with 8 readers and with 64.

**Tests.** `LeastHeapTest` on real processes, `LongEntriesTest`, and `ShopLimitsTest` for the reservations.
