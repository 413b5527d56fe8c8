# While the archive was down, a hold could not be captured, but expired

**Found by** a model-run outside test of the archive.

**How it shows.** A capture got 503 for 70 s. The hold then expired, and the merchant had 0 of 1,299.

**Cause.** The leader fetched the sale for every capture and void, although it is needed only if no hold is open.

**Fix.** An open hold is ended without its sale, and a merchant whom the outage turns away [keeps its holds](../holds-without-the-archive.md).

**Test.** `ArchivedHoldsTest` and `HoldsWithoutArchiveTest`.
