# In the middle of an upgrade, accept-loss cannot book the loss

**Found by** a model-run outside test of the operator's tools.

**How it showed.** One group ran 1120b0c4. `accept-loss` for the other ended with "no command list-held; run this again", and `books` failed until the upgrade was finished.

**Cause.** `LostHolds` looked at the groups' format only after it had asked each for its held orders. With `--give-up` it would have given them up for good.

**Fix.** If the search fails while a group is below format 5, the holds wait for the upgrade's end, and the command says so. The money is booked at once.

**Tests.** `ReconciliationTest` checks what follows a failed search. The whole case takes a build of the earlier release, and is the script of this name in `harness/finds`.
