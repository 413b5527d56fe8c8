# 129 revocations signed out the other callers of a slot

**Found by** a model-run outside test of cut links and frozen nodes.

**How it showed.** After 129 chosen shoppers were revoked, a merchant of their slot got 401.

**Cause.** A list kept 128 subjects, and applied the time of the next to the whole slot.

**Fix.** What a list drops [becomes a row](../warrants.md#any-number), and a gateway asks about tokens that are older than its list reaches.

**Test.** `WarrantTest.aFullSlotEndsItsRevokedSubjectsTokensAndNoOthersThroughAMoveAndARestart`. `RevokedTokensTest` had the old rule as its expected result; it now holds that only for format 7.

**Cost.** From about 350,000 revoked subjects on, reads with older tokens take a second, batched call.
