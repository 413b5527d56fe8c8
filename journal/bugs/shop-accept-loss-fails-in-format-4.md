# `accept-loss` booked nothing while format 4 was in force

**Found by** a model-run outside test of [the return of lost holds](store-holds-after-accept-loss.md), which caused it.

**How it showed.** With one node on the earlier release and a lost held order, the command ended with 1, and the books did not balance.

**Cause.** The store turned down `RestoreHold`, which comes before the booking.

**Fix.** The command books the loss, and asks to be run again after the upgrade. It keeps its note of the loss until then.

**Test.** Only the outside test's script, which needs both releases.
