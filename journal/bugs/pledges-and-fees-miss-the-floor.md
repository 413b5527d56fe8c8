# Pledges went wrong after a loss, and returned fees passed the floor

**Found by** a model-run reading of [the pledges](links-fundings-pass-the-floor.md), and then shown in simulation.

**How it showed.** Three ways, all near an operator's floor of -10^15.

- Its shard lost a referral, and the funding was sent again. It pledged again, the merchant replayed its decision, and nothing ended that pledge. Top-ups got `issue_limit_reached` too early, for good.
- The merchant's shard lost a decline, and declined again. The second release took off another funding's pledge, so the floor could be passed.
- The operator issued its fees, and a refund then took them back.

**Cause.** A sum cannot tell whose pledge is ended, and nothing was set aside for fees.

**Fix.** From format 9 each pledge is a row, named by a hash of its key, so ending it twice does nothing. The merchant's shard sends that word with every replay too. The name travels in the field that had the amount, so no command changes. The floor also counts the fees that the operator has had and not returned.

Refunds have no time limit, so any fee may return. A floor that holds must therefore either decline a shopper's refund, or never let fees be issued. We took the second.
Letting the ledger release a new referral whose decision is a replay was rejected on paper: two attempts side by side look just like that.

**Tests.** `CardOrdersTest`: `aLostReferralThatIsSentAgainKeepsNoPledge`, `aLostDeclineThatIsMadeAgainEndsNoOtherPledge`, `aReturnedFeeTakesNoOperatorBelowItsFloor`. `ModelTest` has the new rules.

**Cost.** A funding writes and deletes one more row, its replay sends a notice, and each sum of fees changes a row. An operator's unreturned fees use up its 10^15 for good.
Pledges of format 8 are dropped when 9 comes into force, leaked ones included, so fundings that are under way at that moment are not counted. Nor are earlier fees.
If an operator's shard loses a release, the pledge stays until that key is sent again or closed. Two open pledges share a name once in 10^12, and then count as one.
