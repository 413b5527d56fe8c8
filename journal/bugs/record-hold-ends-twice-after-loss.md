# After `accept-loss`, a hold gave its money back again

**Found by** a model-run outside test of clients' records under faults.

**How it showed.** A held order expired, and its merchant's group went back to before that. The shopper got 2,598 back for 1,299. In the same way a card order whose funding was lost expired while its funder stayed debited, and a shopper's copy of an order that was paid twice stayed `held`.

**Cause.** The first tick after the acceptance expired whatever the old data had open. The search looked only for lost sales and for shoppers' lost ends, and knew an end only by its order.

**Fix.** Older holds stand still until all parties are compared, and each then gets [the steps that another has](../losses.md#orders), with their keys.

**Tests.** `RecountTest` has each case, and `OrderLossSimulationTest` their mixtures. Two of `RecountTest`'s cases had asserted the old outcome of a lost funding, and now assert the new one.

**Cost.** From the acceptance until the command ends, refunds and steps of older orders, and merchants' closes, get 503 on the slots that lost history.
