# Top-ups that waited out a stall passed the bound

**Found by** a model-run outside check of the tiers' counters.

**How it showed.** 900 checkouts and 100 top-ups a second, and the operator's shard frozen for 4 s. Pricing and the ledger then got 1.20 to 1.26 times their usual calls.

**Cause.** A top-up makes two calls to those tiers: the payment, and the wait for its credit. Admission charged one. A drill counts the second as settlement, so none saw it.

**Fix.** The second call of a send that the spare paid for is charged too. The second calls of first attempts earn a spare of their own, which pays first. First calls cannot use it, so the bound also holds as drills count it.

**Test.** `AwaitedCreditTest.thoseThatWaitedOutAStallPayForBothTheirCalls` had 1.30x and 1.27x, with one top-up in ten and in four.

**Cost.** A backlog of top-ups that checkouts pay for leaves at about half the speed.
