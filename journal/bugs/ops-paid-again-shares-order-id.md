# A key that is paid again after `accept-loss` shares its order id

**Found by** a reading of the code, and by two model-run outside tests.

**How it showed.** A shopper's group lost checkouts whose credits the merchant's group had kept. After `accept-loss` the keys were paid again, and the merchant had two orders under each id.

| The lost order | The new one | Refundable under the id |
|---|---|---|
| 1,299 | 1,299 | 1,299 |
| 1,299 | 3,897 | 3,897 |
| 3,897 | 1,299 | 1,299 |
| 1,299, refunded | 1,299 | Nothing: 409 `refund_exceeds_payment` |

The books balanced. It takes the same shopper, merchant and key, so a refund never reaches another shopper. A checkout under a new key got a new id.

**Cause.** The id follows from those three alone (`OrderIds`). What is refundable is one row, made at the first refund from the latest credit with that id.

**Rejected on paper.** Each of these changes what is stored, or what a command does:

- Another id after a loss. A replay computes the id, so each key would have to record which it got, and a ledger of 0.4.0 would replay the other.
- A second credit adds to the row. A replica of 0.4.0 would apply that entry differently, and so would the replay of an older log.
- A row for each credit, asked for by a new field. A replica of 0.4.0 would ignore the field and decline a refund that the others make.
- The ledger reads all credits and refunds under the id before each refund. That is a new read and a second round trip, and leaves two orders with one id.

**Fix.** The two orders still share the id, and all that was credited under it can be refunded (`Refundable`). The log holds only commands that 0.4.0 knows.

1. The refund's transaction has no branch for "more than was paid". If the row does not cover the amount, nothing is done and the key stays open.
2. Only then does the ledger query the id's credits. A leader of 0.4.0 ignores that field and lists none.
3. A second transaction lets the row go below zero by the sum of the further credits, and else declines. All refunds are taken from the one row, so those that race cannot pass the sum.

The first plan was to read only the sum of the credits. That is not enough: with credits of 100 and 300, a row of 50 means that 50 were refunded, or 250. So an order's first refund now notes, in a second row,
which amount the first row began with. It does so with the same `initial_credit`, and needs no read.

**Cost.** One more row for each refunded order, and a second copy of the transfer in a refund's log entry. A refund that the row covers is one store call, as before. One that it does not cover was three, and two log entries
([now one call](record-excessive-refunds-overdraw-retry-budget.md) for an order that was paid once); its replay is one. Speed was not measured.
During an upgrade, a ledger of 0.4.0 answers 503 `order_not_settled` for an order whose row is below zero, and a ledger or leader of 0.4.0 declines as before.

**Tests.** `PaidAgainTest`: 11 of its first 12 cases failed without the fix, and the twelfth counts the store calls.
[The script](../../harness/finds/ops-paid-again-shares-order-id/run) passes, with and without `--control`. A new ledger also gave the right answers to ordinary and excessive refunds before a group of 0.4.0, and before a mixed one.

## Rows that an older release made

**How it showed.** If 0.4.0 made the order's first refund, nothing said what the row began with. The ledger assumed the largest credit, so a refund of the difference got 409. An order of format 1 has a row and no indexed credit, so a second payment added nothing to it.

**Fix.** The merchant's events under the id add up to what is refundable, in every format. The ledger now has two bounds on the further credits. It makes a refund that the lower covers, and declines one that passes the upper. Between them it answers 503 `order_not_settled`,
and adds up the events in the background (`BaseSearch`), as far as the feed went when it read the row. That gives the base, which it notes for good with a plain `put`. It is 0 for an order of format 1. A query now says whether its shard has data of that format.

| Rejected on paper | Why |
|---|---|
| Search within the attempt | A long history outlasts any deadline, and each page would count as a retry. |
| Search backwards, and stop at the first indexed credit | 100 paid in format 1, 100 again and 100 refunded look there just like 100 paid once and refunded under 0.4.0. |
| Resume a search that failed | The shard may have gone back meanwhile, and a sum over two histories could allow too much. |

**Cost.** Such a refund waits for one read of the merchant's history, 256 events a call. [Orders that wait together share one](record-repeated-old-refunds-scan-the-feed.md). On a shard with data of format 1 that also befalls an excessive refund of an ordinary order that 0.4.0 had refunded, once for each order.
A call that fails starts the search over.

**Tests.** Nine cases of `PaidAgainTest` failed without the fix. In the cases about older releases, its refunds come back once after `order_not_settled`. Real clusters of 0.4.0, upgraded node by node, and of format 1 were also taken through a loss and second payments, and refunded exactly what was credited.
