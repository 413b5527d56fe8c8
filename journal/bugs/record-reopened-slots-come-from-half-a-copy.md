# `accept-loss` reopened slots from half a copy

**Found by** a model-run outside test. [The fix for stranded slots](record-K8-rolled-back-target-strands-slots.md) had named it as a limit, and not run it.

**How it showed.** Slots went from group 0 to 1 to 2. Group 1 went back to the middle of its import, and group 2 to before its own. After `accept-loss`, 8 of 40 merchants had no balance and no orders, though group 0 still had their accounts.

**Cause.** A group was taken to have held any slot of which it had data. An unfinished import leaves data too, and the highest group is asked first.

**Fix.** When a group hears that a slot has gone from below it to above it, it notes that the slot passed it by, and offers no copy of that.

**Tests.** `OldCopyTest.whatAnUnfinishedImportLeftIsNoCopy`, and [the script](../../harness/finds/record-reopened-slots-come-from-half-a-copy/run).

**Cost.** One more field in `HoldingsRecord`, of at most 512 bytes. Release 0.4.0 ignores it.

**Limit.** A group that heard this while it still ran 0.4.0 has no note.
