# Batches under the ceiling passed for a stall

**Found by** a model-run check of [the fix for late refusals](ceiling-line-refuses-late.md), which caused it.

**How it showed.** After a gateway's freeze, checkouts came in batches of 80, at a third of the usual rate. With every node up, 42% got 503. In a simulation up to 92% did.

**Cause.** With 8 calls out and no answer for 80 ms, nobody may wait for a token. That time included the rest between two batches, when no call was out. The refusals then made the next rest longer.

**Fix.** The 80 ms count from the first send after the latest answer.

**Test.** `SpareTest.batchesUnderTheCeilingDoNotPassForAStall`, and [the script](../../harness/finds/load-batches-refused-under-ceiling/run).
