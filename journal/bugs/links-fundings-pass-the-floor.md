# Concurrent fundings took an operator below its floor

**Found by** a model-run review, and shown by a model-run outside test.

**How it showed.** An operator with room for one order funded 20 at once, and three were paid.

**Cause.** The referral checked the floor and set nothing aside. The debit comes later from the merchant's shard, and cannot be declined.

**Fix.** From format 8 a referral adds its amount to the operator's pledges, which its floor counts as spent, for top-ups too. The debit takes it off again. If the merchant's shard declines or closes the key, it sends a release through its outbox, so that comes exactly once.

A margin above the floor was rejected, since nothing bounds the fundings under way. So was a time limit on a pledge: a referred key can fund for as long as its order lives.

**Cost.** One row changes twice for each funding, and a declined one sends a notice. A key that is left in doubt keeps its pledge until it is sent again or closed, and one whose release is lost with a shard's history keeps it for good. Either only makes the floor of 10^15 nearer by that order's total.

**Later.** Format 9 [names each pledge, and counts fees too](pledges-and-fees-miss-the-floor.md).

**Tests.** `CardOrdersTest.aFundingThatIsUnderWayCountsAgainstTheFloorUntilItIsDebitedDeclinedOrClosed`; `ModelTest` has the pledges.
