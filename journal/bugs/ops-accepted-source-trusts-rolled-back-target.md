# After `accept-loss`, a growth's source trusted a target that had gone back too

**Found by** a model-run outside test, trying to break [the fix before it](ops-accepted-source-swallows-credits.md). The code before that fix has the fault too.

**How it showed.** A growth's source and target went back to snapshots from before the move. The source's loss was accepted, and five top-ups of shoppers who had moved got 201. The target then got its newest data back.
The shoppers never got the 2,500, and the next `accept-loss` booked them as lost. With the target's data put back first, all arrived.

**Cause.** Any receipt counted as a comparison, also one from a group that lacks its watermark. The target's old data knows of no move, so the source took the slots for its own and credited its own copy of those accounts.
It dropped them, with the credits, when it heard of the move.

**A first attempt failed.** `accept-loss` was made to refuse while any higher group reports lost history. The script then held. But accepting groups in rising order stopped working:
`record-K1-last-writes-rolled-back`, which has no growth, and `record-reopened-slots-come-from-half-a-copy` both ended with a group closed.

**Fix.** A leader that has lost history names, in its receipts, the slots that the map has at its group. A lower group that holds one of them does not count the receipt as a comparison, so its own loss cannot be accepted
until the higher group has its data back or its loss accepted. That is kept in memory and decides nothing that is stored.

At first that made `up` wait three minutes for the comparison, and not name the loss. It no longer waits for a group below one that has lost history.

A wrong guess was that a source without a caller's write since its copy reports no loss, and would serve at once. In a run it reported one. The fix covers that case as well.

**Tests.** `RolledBackSourceTest.aTargetThatHasGoneBackTooCannotVouchForSlotsThatTheSourceHolds`, which failed without the fix, and [the script](../../harness/finds/ops-accepted-source-trusts-rolled-back-target/run).

**Cost.** Up to 512 bytes in each receipt of a group that has lost history. If both ends of a move go back, the higher group must be dealt with first.

**Limit.** By the code, a move that never reached the map, because `apply` died and was not repeated, is not covered. That was not run.
