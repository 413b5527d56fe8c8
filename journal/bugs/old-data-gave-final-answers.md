# Old data gave final answers about what it lacked

**Found by:** A model-run outside test of the core, which started a whole group on old disks and then put the newest back.

**How it showed:** An empty page had a `complete_through` 3 s after a paid order. A refund got 404 `unknown_order`, and 201 once the newest data was back. That takes an order whose credit had not left the shopper's group.

## Cause

A group that has lost history answers reads from its old data, and ledgers could not tell. They added a time that they had learned before the rollback, and took a missing order for one that was given up.
A group that lacked only its watermark also denied credits, which a ledger turns into `credit_lost`. The denial was shown in a test of replicas, and the false `credit_lost` was not tried on real processes.

## Fix

Such answers have `from_old_data`. Pages and waits then get no new `complete_through`, and a missing order stays `order_not_settled`. A missing credit is `HISTORY_LOST`, whichever witness showed the loss.
Refusing all these reads would have been simpler, but the manual promises them.

**Tests:** `WatermarkTest.oldDataSaysThatItIsOldAndDeniesNoCredit`, and in `PaidAgainTest`, `oldDataDoesNotSayThatItsEventsAreComplete` and `anOrderThatOldDataLacksIsUnknownOnlyOnceTheLossIsAccepted`.

**Cost:** One field in answers to queries, which is never stored. Older ledgers ignore it, so the fix holds once stores and ledgers are both upgraded.

## Later: no old state at all

An outside test got 404 `unknown_product` for a product that the old data lacked. The same data gave replaced prices, old balances and carts, lists that ended too soon, and refunded orders as paid, all with 200.
Mending only the 404 would have left those, and a caller cannot tell them from true answers. So they are all 503 `history_lost` now, and the manual's promise of old reads is withdrawn.
Old data still gives what no later write can change: settled keys, credits that have arrived, and events. `PaidAgainTest.oldDataStatesNothingThatALostWriteMayHaveChanged` failed before.
