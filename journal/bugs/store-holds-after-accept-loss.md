# Holds after `accept-loss`

**Found by** a model-run review of the design, and by reading the code that it pointed to.

**Not reproduced.** The review expected an order that is paid twice to strand held money. The second payment adds to the hold, and a void returns all of it, and all units. `RecountTest` now has that case.

**How it showed.** If the merchant's group lost a held order, nothing ever ended the hold. The shopper's money was booked as lost, although an expiry would have returned it.

**Cause.** Only the merchant's group knows of a hold.

**Fix.** Before it books the loss, `accept-loss` lists on a cut every held payment, merchant's entry and end that a shopper was told of, with those in transit. A payment that has neither goes to its merchant again (`RestoreHold`, in [format 5](../format-5.md)).
The store takes it only if the merchant lacks the order, so the command can be repeated. It first undoes what a recount took off for that sale, so the two may come in either order.

Refunding the shopper at once lost: a merchant who has shipped could no longer capture. A paid order is [not delivered again](../recounting-stock.md), since its money may have been paid out. Held money cannot be, unless its capture and the payout both fell in the last moment before the loss, and only the payout was delivered.

**Cost.** One more cut, and a reading of all history, since a group cannot tell how old its copy is. That was not timed on a large store. The group serves meanwhile.

**Tests.** `RolledBackShardTest.aHeldOrderThatThePayeesHaveLostCanStillEnd`, on real processes, got 404 for its void before the fix. `RecountTest` has the expiry, the units, a repeat, and the orders that must stay away.

The shopper's side is [a bug of its own](shopper-stays-held-after-accept-loss.md).

**A wrong guess.** A limit on what a void returns was written, on the belief that a shopper's account sums its holds. It does not, as the tests showed, and the limit was removed.
