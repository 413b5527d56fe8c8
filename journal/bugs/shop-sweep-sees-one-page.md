# A dead group's reservations hid all others from the sweep

**Found by** a model-run review of the design.

**How it showed.** With 2,000 reservations of a frozen group's shoppers, a later orphan of a healthy group's shopper did not return.

**Cause.** The sweep read only the oldest page.

**Fix.** It reads all pages, 100 ms apart, by an offset. An item that slips past the offset is found by the next sweep. An earlier store says nothing of more pages, and is read as before.

**Test.** `StockTest.theReservationsOfADeadShardsShoppersHideNoOthersFromTheSweep` failed before.
