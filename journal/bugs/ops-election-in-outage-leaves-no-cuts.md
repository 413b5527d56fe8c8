# An election during an outage of the archive left no cut before it

**Found by** a model-run check of [the fix for a removed group's log](ops-removed-group-never-archives-its-log.md), which it limits. It is older than that fix.

**How it showed.** The archive is away, and a group's leader stops 35 s into that. Afterwards no time from the outage's start to the election can be restored. Later times can, with all writes.

**Cause.** A leader kept the views of its own term only. It shipped an earlier leader's entries without one, and such entries end no cut. Under load it did not even have them, since followers kept no log for the archive.

**Fix.** [Leaders log their views](../logged-views.md), and followers keep what is yet to be shipped.

**Test.** `ContinuousBackupTest.aNewLeaderShipsAllEntriesOfAnOutageWithTheirView` and `ShippingTest.anEarlierLeadersEntriesAreShippedWithItsViews`.
