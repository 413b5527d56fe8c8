# Retries of excessive refunds overdraw the store's budget

**Found by** a model-run outside test, trying to break [the fix for shared order ids](ops-paid-again-shares-order-id.md), which caused it.

**How it showed.** 150 refunds of more than was paid met a 3 s pause of the store, beside 60 checkouts a second. Callers who came back when told got 429. In two runs of four, only 85 and 54 had their 409 after 45 s.
Before the fix, and with amounts that were covered, all were answered within 25 s.

**Cause.** Such a refund now takes three calls to the store. The gateway books one retry, and the store's budget counts three.

**Fix.** The refund's transaction names a last branch for the case that its order id has at most one credit (`SoleCredit`). If no branch held, the leader reads the credits itself, and appends the transaction again with that branch (`SoleCreditCheck`).
So the ledger makes one call. Applying an entry ignores the new field, so replicas of 0.4.0 decide alike. A leader of 0.4.0 ignores it too, and the ledger then makes its three calls.

| Rejected on paper | Why |
|---|---|
| Leave the later two calls unmarked | A backlog of them would pass the bound. |
| A new condition on the number of credits | A replica of 0.4.0 would reject an entry that the others apply. |
| Return the credits with the first answer | That is still two calls. |

**Cost.** The store still makes two entries and a read for such a refund, and its budget now counts them as one call. Where the ledger must go on, the leader has made one more read in vain, and at times one more entry.

**Tests.** `PaidAgainTest.anExcessiveRefundIsOneCallToTheStore` failed without the fix. In [the script](../../harness/finds/record-excessive-refunds-overdraw-retry-budget/run) no retry is shed, and all 150 had their 409 within 20 s.

**What was left.** A refund that its row did not cover still took three calls if the order was paid more than once, or if its shard has data of format 1 and 0.4.0 made its first refund. In [format 4](../format-4.md) every refund is one command, and `PaidAgainTest` requires that.
