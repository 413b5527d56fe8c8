# Held units came on top of a stock that was set since

**Found by** a model-run review of the design.

**How it showed.** Two units were held, the merchant put `"stock": 0` to end the sale, and the hold expired. Two units were on sale again. The manual said so, but it left no way to cap a product.

**Cause.** Units return to the count that they came from, and a `PUT` kept the count, because it was the only way to change a price.

**Fix.** In [format 5](../format-5.md) a `PUT` with a stock begins a new count. A product that awaits its recount keeps the old one, from which its lost sales are counted.

**Cost.** A program that still reprices by `PUT` sells too few by the units that would have returned. A checkout that has reserved may still pay, but its retry waits up to 4 s for the fence.

**Test.** `StockTest.heldUnitsDoNotComeOnTopOfAStockThatWasSetSince` found 2 units before the fix.
