# A balance stopped at 2^63 - 1

**Found:** It was a listed limit. A model-run outside test reached it with 9.2 million top-ups.

**How it showed:** A further top-up was applied and debited, and the shopper got nothing.

## Cause

Credits were added with a sum that saturates, and nothing bounds the money that operators issue.

## Fix

A credit that would overflow first moves 2^62 into the owner's total 7, and a debit that leaves under 2^61 moves it back. So total 0 always covers any transfer that the whole would. The balance and the books add both up.

| Rejected | Why |
|---|---|
| Decline the payment | The payee is usually on another shard, and the payer has its answer by then. |
| Send the credit back | An order would be applied and not paid. |
| Bound all money | It needs a counter across operators, which old data lacks. |

**Test:** `SavedStateTest.aBalancePassesSixtyFourBitsAndCanAllBeSpent`. `ModelTest` has the rule too.

**Cost:** Two comparisons in a transfer. A replica of 0.4.0 would differ at such a credit, so a cluster with a balance near the limit is upgraded with `down` and `up`.
