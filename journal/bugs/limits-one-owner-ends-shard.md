# One busy account ended its shard for good

**Found by** a model-run outside test of the limits of 0.6.0.

**How it showed.** With no fault, one merchant's 407,000 sales ended all three replicas of 128 MiB with `OutOfMemoryError`, and again at each start. One shopper's closes did the same with the default heap.

**Cause.** A segment ended at 16 MiB of messages, but each item also has 28 bytes and its owner's name, so it could have 190 MB. A seal copied a whole slot into one array that doubled, beside 36 bytes an item for sorting and 40 for the index. The segment's own hash tables and lists were on the heap, and so was each part file as it was read.

**Fix.** See [the design](../bounds-in-bytes.md). A slot is sorted 512 KiB at a time, and merged where it lies. Its index becomes several runs if it has over 120,000 items. The tables lie outside the heap, and part files are streamed. None of that changes a sealed byte. From format 8 a segment also ends at 32 MiB of items.

**Test.** The store's `LeastHeapTest` ran out of heap before. `SegmentTest` compares the merged order with the old one. The script now makes 907,000 sales. A folder on which all three replicas of 0.6.0 had ended opened with the same heap, and had all 388,012 acknowledged sales.

**Cost.** The items of a slot of over 512 KiB are copied twice more, on the sealing thread. Outgrown tables stay allocated outside the heap, which is up to 10 MiB for an ordinary segment. The time was not measured.

**What was not enough.** The format's new bound alone would not have opened old folders, whose logs must seal where they did.
