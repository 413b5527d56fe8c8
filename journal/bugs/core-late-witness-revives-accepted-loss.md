# A caller that missed `accept-loss` stopped the group again

**Found by** a model-run outside test, trying to break [callers as witnesses](record-K1-whole-hosts-rolled-back.md).

**How it showed.** A group's hosts went back from term 6 to term 1 while a pricing node was paused, and the loss was accepted in term 2. When that node returned, the group stopped with `history_lost`.
No answer was wrong, but putting the newest data back, as `up` advises, would have dropped the writes since `accept-loss`.

**Cause.** The caller hands back a landmark of the history that was given up. Its term is later than the acceptance's, so it looks like news.

**Fix.** The acceptance is written in a term beyond any that can have been lost (`ForgottenTerms.leap`). The leader that is told of it first moves the group on by 2^20 terms, or to the clock's milliseconds if that is more, and the command tells the next leader.
The clock is there for a loss that takes an earlier acceptance with it, and so that leap too. No landmark is dismissed: the old one is simply older, and its holder exchanges it for the next that it gets.
So the witness of a second loss counts as before. Ending a mere wait for other groups makes no leap, since no loss is accepted there.

Rejected on paper: a stored record by which replicas dismiss such landmarks. It could dismiss the witness of a second loss, and the caller would keep its old landmark in place of newer ones.

**Tests.** `WatermarkTest.aCallerThatMissedTheAcceptanceStopsNothing` and [the script](../../harness/finds/core-late-witness-revives-accepted-loss/run) failed before. `aSecondLossIsHeededAndCanBeAccepted` passed before too, and guards the other side.
The script counted only a stop that `up` named as lost history. It now fails on any stop, and on `history_lost` at the caller's return.

**Cost.** One election and about a second for each `accept-loss`. Terms then have 13 digits, which is five more bytes wherever one is sent. Nothing new is stored.

**Later.** The clock now counts in [microseconds](core-third-loss-revives-accepted-loss.md).

**Limits.** A leader of 0.4.0 makes no leap. Its command fails once against a new leader, and works when repeated; that is from the code. If a lost history had an acceptance that no witness within reach knows of, and the clock has since gone back past it, a late caller can still stop the group.
