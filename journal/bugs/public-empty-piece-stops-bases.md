# An empty piece in the archive stopped all further bases

**Found by** a model-run outside test of archives in S3.

**How it showed.** One object under `pieces/` was emptied. The leader logged `InvalidRange` and sent no base again, and `restore` failed on that piece.

**Cause.** The leader read the first byte of each piece to see that it was there. The error for an empty object passed for an outage, so the damaged base blocked the one that would have replaced it.

**Fix.** [No object can do that now](../damaged-backup-objects.md), whatever is wrong with its bytes.

**Test.** `ShippingTest.noWrongObjectsStopTheBackupOrSpoilItsNextBase` and `aPieceThatCannotBeReadStopsNoBase`.
