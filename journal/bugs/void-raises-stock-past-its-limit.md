# A void raised a stock above its limit

**Found by** a model-run outside test of 0.6.0, which saw 1,000,001,000,000 units.

**Cause.** Only a merchant's change was held to 10^12. Units that returned from a hold or a reservation were added to whatever was there.

**Fix.** From format 8, those that a full shelf has no room for are dropped. Refusing the earlier change would have needed a count of every product's held units, for a stock that nobody can sell out.

**Test.** `ShopLimitsTest.unitsThatReturnRaiseNoStockAboveItsLimit`.
