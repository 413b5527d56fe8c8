# Segments that the archive has lost are not sent again

**Found by** a reading of the archiver.

**How it showed.** In `ArchiverTest`, five objects were deleted while the leader still had their segments. None came back, so no restore could have had that history.

**Cause.** Once the log said that a segment was archived, nobody uploaded it again. One that was to stay local was not even looked for.

**Fix.** The leader looks for the object before it drops a copy, and for one of the others each second, in turn. It sends a missing one again.
Followers [take more care](ops-followers-segment-never-sent-again.md): one whose folder is not the shared one would fill that, and then drop its copy.

**Test.** `ArchiverTest.segmentsThatTheArchiveHasLostAreSentAgainWhetherOrNotTheyAreToLeave`.

**Cost.** One read of a byte a second for each group.

**Limit.** A copy from which moved slots have been cut no longer has the object's checksum, and is not sent. It stays on the disk.
