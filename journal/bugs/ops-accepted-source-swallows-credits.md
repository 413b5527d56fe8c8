# After `accept-loss`, a growth's source swallowed confirmed credits

**Found by** a model-run outside test, following the runbook.

**How it showed.** A group went back to a copy from before a growth, and its loss was accepted while the new group was down. Five top-ups of a shopper who had moved got 201.
The shopper never got the 2,500, and the next `accept-loss` booked them as lost.

**Cause.** One command did two things: it accepted a loss, and it ended the wait for a comparison, which is meant for disks that are known to be the newest. So
[the earlier fix](record-rolled-back-source-keeps-credits.md), which rests on that comparison, was passed by. Without a ledger the same would have happened.

**Fix.** A leader that knows of a loss refuses its acceptance until it has compared with every group in its term. `status` shows `awaits_comparison` meanwhile, and the command says what to start.

Two other ways were rejected on paper. Accepting the loss but going on waiting fails at the repetition that the command asks for, which ends the wait. Sending the map's slots with the acceptance
would make replicas of two releases differ, and the map lags behind a move.

**Tests.** `ProbationTest.aLossIsNotAcceptedBeforeTheComparison`, which failed without the fix, and [the script](../../harness/finds/ops-accepted-source-swallows-credits/run).

**Cost.** A group that has lost history stays closed while any other group, or every ledger, is down. If another group is gone for good, only a restore is left.
