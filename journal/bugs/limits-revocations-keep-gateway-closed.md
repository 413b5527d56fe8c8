# During a mass revocation, a restarted gateway refused everybody

**Found by** a model-run outside test at the limits.

**How it showed.** At 8,000 revocations a second, it answered 503 until they ended, and passed `/fitz`.

**Cause.** A shard counted as read only when a page reached its latest change. A page had 64 slots however short their lists were, and more than that changed in a round trip.

**Fix.** Pages are bounded in bytes. And the copy no longer has to catch up: the store checks writes, and is [asked about reads](../warrants.md#reads) meanwhile.

**Test.** `WarrantFaultsTest.eachArrivesInTimeAcrossSitesDuringAHundredThousandOthers`, with round trips of 70 ms.
