# After `accept-loss`, a growth's source trusts a target that has gone back too

**Found by** an independent tester, trying to break [the fix before it](ops-accepted-source-swallows-credits.md). The code before that fix has the fault too.

**How it showed.** A growth's source and target went back to snapshots from before the move. The source's loss was accepted, and five top-ups of shoppers who had moved got 201. The target then got its newest data back.
The shoppers never got the 2,500, and the next `accept-loss` booked them as lost. With the target's data put back first, all arrived.

**Cause.** Any receipt counts as a comparison, also one from a group that lacks its watermark. The target's old data knows of no move, so the source takes the slots for its own and credits its own copy of those accounts.
It drops them, with the credits, when it hears of the move.

**The attempt.** `accept-loss` was made to refuse while a higher group reports lost history. The script then held. But accepting groups in rising order stopped working:
`record-K1-last-writes-rolled-back`, which has no growth, and `record-reopened-slots-come-from-half-a-copy` both ended with a group closed. The change was taken out.

**Left to try.** Refuse only if the group holds slots that the map has at a higher one. A group that has lost history does not answer `give`, so it must report its slots in another way.
Or let a receipt say that its sender lacks its watermark.

**Still open.** [The script](../harness/finds/ops-accepted-source-trusts-rolled-back-target/run) shows it.
