# `accept-loss` gives up writes that the archive has

**Found by** a reading of the search for lost slots, which left an expected failure in `StrandedSlotsTest`.

**How it showed.** A group's three folders went back to before 24 checkouts that the archive had. After `accept-loss` the shoppers had their money again, and the keys were open.

**Cause.** The archive was searched only for slots that the old copy lacked altogether.

**Fix.** The whole group [goes to the end of its archived log](../catching-up-from-the-archive.md) first. That page has the options and the cost.

**Tests.** `StrandedSlotsTest.lostWritesInSlotsThatNeverMovedComeBackFromTheArchive`, which also kills a replica in the middle, and `ArchivedTailTest`.

**The same mistake elsewhere.** If the newest data was put back on one replica alone, that replica refused its folder, and `accept-loss` gave its writes up without a word. It now fails unless it has `--give-up` (`StrandedSlotsTest.writesThatOneReplicaStillHasAreNotGivenUp`).
