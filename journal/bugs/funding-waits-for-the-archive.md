# A card order could expire while its funding waited for the archive

**Found by** a model-run reading of the ledger.

**Cause.** An order's id does not name its merchant, so a funding first reads the shopper's copy. If that was only in an archive that was down, the funding got 503. The reprieve went to nobody, since only merchants get one.

**Fix.** From format 8, the sale of a card order is also a row of its shopper, until the order has another entry. A read that would need the archive takes it from there. The merchant's shard needed no archive already.

**Test.** `ArchivedHoldsTest.aCardOrderIsReadAndFundedWithoutItsSale`.

**Cost.** Each card order writes one more row, and deletes it. Other checkouts pay one comparison.

**What lost.** A reprieve for the order would have had to go to every shard, for each refused funding.
