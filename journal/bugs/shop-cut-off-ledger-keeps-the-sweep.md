# A ledger that was cut off kept the sweep to itself

**Found by** a model-run outside test of stock under faults.

**How it showed.** The first ledger of a merchant's shard could not reach a shopper's. That shopper's orphaned reservation stayed until the cut healed, though another ledger reached both.

**Cause.** Only the first in a shard's line swept it.

**Fix.** The next two sweep it too, every 3 s. Fences may be repeated, so they need no lease.

**Cost.** Two more reads of each shard in 3 s. If all three are cut off from a shard, its shoppers' units still wait.

**Test.** `StockTest.unitsReturnWhileOneLedgerIsCutOffFromTheShoppersShard` failed before.
