# `restore --to` had no cut for the whole of one group's outage

**Found by** a model-run outside test of the operator's tools.

**How it showed.** One of two groups was down for 60 s, and came back whole. A restore to the 50th second failed, and offered a cut without 40 writes of the other group.

**Cause.** A group counted as behind only if its log ended before the wanted time, and not if it had a gap there.

**Fix.** It is behind if the last time that it can be restored to is over 10 s earlier. So a restore gives what it would have given during the outage, with `accept-loss` for that group.
Giving the chunk that spans the outage a view would have spared that command, but only for new archives, and not for a group that came back on old disks.

**Cost.** None.

**Test.** `CutChoiceTest.anOutageOfOneGroupThatHasEndedHoldsNoOtherBack`.
