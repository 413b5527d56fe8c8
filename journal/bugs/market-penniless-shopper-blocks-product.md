# A shopper without money can keep a limited product from being sold

**Found by** a model-run outside test of the marketplace. It is open.

**How it shows.** One shopper asks for all 500 units 30 times a second, with deadlines of some tens of milliseconds. In the worst of three runs, 16 of 40 buyers never got a unit.

**Cause.** A deadline that ends between the reservation and the payment leaves the units to the sweep, 3 to 4 s later. A reservation needs no money.

**Not tried.** The ledger could fence such a reservation at once.

**Test.** `StockTest.aCheckoutWhoseDeadlineEndsBeforeItPaysStillKeepsItsUnitsForSeconds` is expected to fail.
