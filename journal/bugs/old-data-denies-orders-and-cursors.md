# Old data denied a paid order, and a good cursor

**Found by** a model-run review of [the fix for other final answers](old-data-gave-final-answers.md).

**How it showed.** In a test of the tiers, a group that knew of its lost history answered a read of a lost order with `unknown_order`, and a cursor that it had given out with `unknown_cursor`. Both are final, although the newest data may yet be put back. A reader of events who starts over would handle events twice.

**Cause.** Ledgers passed these two rejections on without looking at `from_old_data`.

**Fix.** They become 503 `history_lost` until the loss is accepted. A merchant still gets the shopper's copy if there is one, and is denied only if neither group's data is old.
Before a restarted group has asked its witnesses, it already refused all such reads.

**Test.** `PaidAgainTest.oldDataDeniesNoOrderOrCursorUntilTheLossIsAccepted`.

**Cost.** An order that never existed gets 503 in that time too.
