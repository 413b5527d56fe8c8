# An offer of a retired key paid through a gateway that was cut off

**Found by** a model-run outside test of cut links and frozen nodes.

**How it showed.** The gateway had missed `rotate token --retire`. When its link came back, an offer of the old key paid 1 for a price of 1,299.

**Cause.** The store was told the key of the caller's token, and not that of the offer.

**Fix.** The [warrant](../warrants.md) names the offer's key, and the store rejects an open key's checkout if that is below its floor. A paid one still replays.

**Test.** `WarrantTest.aRetiredKeysOffersEndAndItsPaidOnesReplay`, and `WarrantFaultsTest`.
