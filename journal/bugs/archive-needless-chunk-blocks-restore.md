# A chunk that a restore does not need stops it

**Found by** a reading of `restore`. Two cases then showed in tests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One of two chunks with the same entries was damaged, and the restore failed. | A deposed leader and its heir may both ship an entry, but only the first chunk by name was tried. | The replay tries the others that have its next entry. | `ShippingTest.aDamagedChunkIsNotNeededIfADeposedLeaderSentItsEntriesToo` |
| A chunk was missing from an earlier cluster's log, and the restore of its heir failed. | To learn that cluster's last time, its whole restore was planned. | Only the time is worked out. | `CutChoiceTest.aGapInTheLogOfAnEarlierClusterDoesNotStopTheRestoreOfALaterOne` |

**Cost.** None. Each chunk is still checked against its name, and against the entry before it.
