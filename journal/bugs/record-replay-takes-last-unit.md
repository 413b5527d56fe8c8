# A replay takes a unit, and another buyer is declined for good

**Found by** two model-run outside tests, of stock and of the archive.

**How it shows.** A paid key is sent again, and another shopper asks for the last unit 1 ms later. That one got a final 409 `out_of_stock` in 76 tries of 80. No money or unit is lost, and a new key then succeeds.
If the paid key is in an archive that cannot be read, the replay keeps its unit until the archive is back.

**Cause.** A checkout reserves before its key is looked up, and the store declines for good although the missing units are only reserved. The fence that would free them needs the same archived key.

**Fix.** In [format 5](../format-5.md) the store declines only if the free and the reserved units together are too few. Otherwise it leaves the key open, and the checkout waits in the ledger's `Shortages` until the units are sold or back.

**Cost.** A wait for those who come while the last units are reserved, and 503 for as long as a dead group or archive keeps them so. A replay still reserves: looking its key up first would be a third call for every limited checkout.

**Test.** `StockTest.aBuyerWhoComesDuringAReplayGetsItsUnit` and `aBuyerWhoComesDuringAStalledReplayKeepsItsKeyOpen` failed before.
