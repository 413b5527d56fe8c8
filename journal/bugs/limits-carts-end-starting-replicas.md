# A shard with many large carts could not start again

**Found by** a model-run outside test of the limits of 0.6.0.

**How it showed.** With 33,000 carts of 24 long lines, all three replicas of 96 MiB ended at each of three starts.

**Cause.** `CacheLoader` read 32,768 rows ahead, whatever their size, and nothing took them until the state was open.

**Fix.** A batch also ends at 8 KiB, so the queue has 9 MB at most. Part files, which a start also read whole, are streamed.

**Test.** `CacheLoaderTest.longRowsAreReadAheadOnlyByMegabytes` failed before. The script now starts three times of three.

**Cost.** Each turn of the applying thread takes fewer long rows.
