# A limited product cannot be given a new price safely

**Found by** a model-run review of the design, and shown by a model-run outside test.

**How it shows.** With no fault, a merchant read a product and put it back with a new price, ten times during its sale. Of 300 units, 352 and 444 were sold. A `PUT` of the price alone lifts the limit.

**Cause.** A `PUT` replaces the whole product, and no call changes only the price.

**Fix.** `POST /v1/products/{sku}/price` changes the price in one step on the merchant's shard, and nothing else. It needs [format 5](../format-5.md), and gets 503 until that is in force.
A `PUT` without `stock` still lifts the limit: programs that follow the manual use it for that.

**Test.** `StockTest.aNewPriceLeavesTheStockAndTheReservedUnitsAsTheyAre`. It cannot run without the call; the expected failure that it replaces showed the bug.
