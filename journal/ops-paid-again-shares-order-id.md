# A key that is paid again after `accept-loss` shares its order id

**Found by** a reading of the code, and by two independent testers.

**How it showed.** A shopper's group lost checkouts whose credits the merchant's group had kept. After `accept-loss` the keys were paid again, and the merchant had two orders under each id.

| The lost order | The new one | Refundable under the id |
|---|---|---|
| 1,299 | 1,299 | 1,299 |
| 1,299 | 3,897 | 3,897 |
| 3,897 | 1,299 | 1,299 |
| 1,299, refunded | 1,299 | Nothing: 409 `refund_exceeds_payment` |

The books balanced. It takes the same shopper, merchant and key, so a refund never reaches another shopper. A checkout under a new key got a new id.

**Cause.** The id follows from those three alone (`OrderIds`). What is refundable is one row, made at the first refund from the latest credit with that id.

**Still open.** No fix was built. Each of these changes what is stored, or what a command does:

- Another id after a loss. A replay computes the id, so each key would have to record which it got, and a ledger of 0.4.0 would replay the other.
- A second credit adds to the row. A replica of 0.4.0 would apply that entry differently, and so would the replay of an older log.
- A row for each credit, asked for by a new field. A replica of 0.4.0 would ignore the field and decline a refund that the others make.
- The ledger reads all credits and refunds under the id before each refund. That is a new read and a second round trip, and leaves two orders with one id.

**Test.** [The script](../harness/finds/ops-paid-again-shares-order-id/run), which is expected to fail, and passes with `--control`.
