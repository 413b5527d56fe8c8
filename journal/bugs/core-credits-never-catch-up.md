# After a pause, credits of long baskets fell ever further behind

**Found by** a model-run outside test of the core of 0.6.0.

**How it showed.** At 900 baskets of 100 long lines a second, 9,000 credits that had waited 10 s grew to 21,000.

**Cause.** A pull that missed a chunk fetched 1,000 entries for each of its pages, but a page also ends at 128 KiB. So it read up to 340 MB through a cache of 64 MiB, and evicted what it had come for.

**Fix.** `Feed.fetch` counts pages as a read does. The queue of expiring keys uses it too.

**Test.** `TableTest.aFetchOfAFeedEndsWhereItsPagesOfLongEntriesDo`. In the script the backlog is now gone within 10 s, under the same load.

**Cost.** None.
