# No call changed a hold without stranding the held units

**Found by** a model-run outside test of [the new count](shop-held-units-top-up-a-new-stock.md), which caused it.

**How it showed.** Of 10 units 8 were held. The merchant changed `hold_s` with a `PUT` of the stock that it had read, and voided the orders. The stock was 2.

**Cause.** Only a `PUT` could change a hold, and that now begins a new count.

**Fix.** `.../price` takes `hold_s`. The `PUT` does as before: one that repeats a stock of 0 cannot be told from one that ends a sale.

**Test.** `StockTest.heldUnitsReturnAcrossAChangeOfTheHold`, which cannot run without the new member.
