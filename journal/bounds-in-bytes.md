# Bounds in bytes

**The problem.** Seals, loaders, fetches, queues and pages were bounded by their number of items. An item can be fifty times its usual size, and one owner can have them all. Six outside finds came from that, and four of them ended nodes.

## Sealing one owner's segment

Old logs must seal at the same entries and into the same bytes, so a segment of 190 MB in one slot has to be sealed within a heap of 96 MiB.

| Option | Verdict |
|---|---|
| End segments by their items' size | Kept, from format 8, since it bounds the memory outside the heap. Alone it opens no old folder. |
| Sort the slot's addresses with a comparator | Not built. It compares long names twenty times for each item, and a busy merchant is the usual case. |
| Sort 512 KiB at a time with the existing radix sort, and merge | Chosen. Small slots take the old path. A busy owner's items pass the merge's queue by, at one comparison each. |

The index of such a slot is cut into several runs, which is each replica's own affair. They are added together or not at all, so a seal can still be repeated.

## Order in the write buffer

A skip list would charge every write for order, which is why the buffer replaced RocksDB's. So order stays lazy, but is kept once it is made. A search is cheaper than a sort until it has been repeated a thousand times, and only then asks for one.

That leaves a scan linear in the deletions that it passes. Ending a page early would have changed the API, and merging all files after each removal costs too much in a large store. Remembering empty ranges changes no result. It is used only for products, since only they are scanned again from the same key by callers.

## A gateway's shares of its heap

| What | Share |
|---|---|
| The node itself | 12 to 18 MiB |
| Waiting requests | Two thirds of what 24 MiB and 8 KiB for each open connection leave, up to half |
| Unfinished requests and unread answers | 1/8, up to 64 MiB |
| Long calls in progress | 1/16 |
| Long answers between loops | 1/48 for each of three helpers |
| Pages for polls | 1/16 |

Each kind of burst was run alone, and some behind 1,900 connections, with 32 MiB. All shares were never full at once. With every connection made to keep its most, and every poll taken, they could still add up to more than the heap.

Raising the least heap would have hidden the same faults until the bursts were larger: two of the finds ended the default heap.
