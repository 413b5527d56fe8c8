# A rollback goes unnoticed although the archive has the lost writes

**Found by** a check of the proof that [some rollbacks cannot be noticed](../marks-and-the-token-floor.md#what-no-rule-can-notice), against what the known issue claimed.

**How it showed.** In `MarkTest`, the archive's log had a write that none of its marks covered. Only marks are asked at a start, so a cluster that went back as a whole would have paid that key again.

**Cause.** The log went up every 2 s, and the mark every 5 s by a timer of its own.

**Fix.** A leader adds its mark before each round of the log. The timer stays, for the times in which the log is stuck.

**Test.** `MarkTest.theArchivesMarkCoversEveryWriteOfItsLog`.

**Cost.** While a group takes writes, three more listings and one more empty object every 2 s. Marks are never deleted.

## What is left, and why no fix exists

Say that every machine goes back to a copy from time t, and that the archive, if there is one, has got no write since t. In another run the same machines lose power at t, and start again at the same moment.
Every disk, clock and archived write is then the same in both runs. The second must serve, so the first does.

So the writes that can be lost unnoticed are just those that had not reached the archive: all of them without one, and otherwise the last 2 s, or those since it went down. An archive that is down at the start shows the loss once it is back.
Closing the 2 s would make each checkout wait for the archive, and stop with it.

A second founding from an early copy has [a proof of the same form](record-K4-early-copies-on-new-machines.md). It holds only without an archive, on new machines, and within an hour of `init`; the known issue claims no more.
