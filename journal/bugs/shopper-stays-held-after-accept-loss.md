# A shopper's order stayed `held` for good

**Found by** a model-run review of [the fix for the merchant's side](store-holds-after-accept-loss.md).

**How it showed.** A merchant voided a hold, the shopper's group went back to before that, and the loss was accepted. The shopper's copy of the order stayed `held`, and the returned money was booked as lost.

**Cause.** Only the merchant's group ends a hold, and it had done so.

**Fix.** The search for lost holds also finds ends that only the merchant has, of payments that the shopper still has. `RestoreHold` gives the shopper that entry, with the money that it returned. The store takes it only if the order has had no end, so the command can be repeated.
Showing the merchant's status on a read was rejected: it would say `voided` of money that never came back.

**Limit.** An order that was paid twice through an earlier loss may not get its end.

**Cost.** One more field in format 5, and twice the lines in the search. An operator who made up for such a hold with a top-up, after an earlier loss, finds it returned again by the next `accept-loss`.

**Tests.** `RecountTest.aShopperGetsALostEndOnceIfItStillHasThePayment`, and on real processes `RolledBackShardTest.aHoldWhoseEndThePayersHaveLostEndsForThemToo`.
