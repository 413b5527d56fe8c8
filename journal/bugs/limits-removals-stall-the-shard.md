# A merchant who removed its catalog stalled the shard

**Found by** a model-run outside test of the limits of 0.6.0.

**How it showed.** During 150,000 removals, with one page of products a second, 11% of another merchant's checkouts failed.

**Cause.** A scan takes 256 buffered keys at a time, and each step copied the whole bucket. Deletions fill no page, so a page cost the square of their number. The queue of holds had the same scan. A search of one key also passed the whole bucket, and a flush put it all on the heap.

**Fix.** A bucket that is scanned keeps its order (`BucketOrder`), and takes new writes in by merging. Searches use that once they have cost as much as the sort. `EmptyRanges` remembers where a scan of products was slow to find nothing, so the next page skips it, in the buffers and in the files.

**Test.** `TableTest` compares scans and searches with a sorted map, and counts the work of a page, which failed before. In the script no checkout fails, and the slowest takes 40 ms.

**Cost.** Four bytes of heap for each write of a scanned bucket. The first page behind many removals still passes them once, and so does each page if fewer than about a thousand lie between each two products.
