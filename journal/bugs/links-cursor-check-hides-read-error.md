# A failed read told a feed reader that its events were lost

**Found by** a model-written review of 0.6.0, and shown by a model-run outside test.

**How it showed.** Cursors from before a restart got 400 while the leader's table gave read errors. A slow read held up all writes of the shard for 3 s.

**Cause.** A cursor names an entry of the log by its checksum. The check read that page on the applying thread, waited for it, and took an error for a missing page.

**Fix.** It reads the page as any query reads a row: a fetcher brings it into memory, and an error ends in 503. Other threads also no longer read a page within the lock of the map that the applying thread uses.

**Test.** `FeedWithoutArchiveTest.anOldCursorIsCheckedWithoutWaitingForTheDisk`.
